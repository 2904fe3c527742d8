package org.zinnia.client.submit;

import org.zinnia.client.SubmissionRefusedException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** The refusals that only the bank's admin can end. */
final class PermanentRefusals {
  private PermanentRefusals() {}

  static boolean isPermanent(Wire.Refusal.Reason reason) {
    return reason == Wire.Refusal.Reason.REASON_NOT_AUTHORIZED
        || reason == Wire.Refusal.Reason.REASON_WRONG_IMPORT_PHASE;
  }

  /** Returns whether the refusal of {@code refused} also applies to {@code other}. */
  static boolean appliesToBoth(
      Wire.Refusal.Reason reason, TrackedSubmission refused, TrackedSubmission other) {
    return reason == Wire.Refusal.Reason.REASON_NOT_AUTHORIZED
        || isImport(refused) == isImport(other);
  }

  static SubmissionRefusedException createException(
      Wire.Refusal.Reason reason, TrackedSubmission submission) {
    int gatewayId = submission.getContent().gatewayId();
    String cause;
    if (reason == Wire.Refusal.Reason.REASON_NOT_AUTHORIZED) {
      cause =
          "gateway %s has the role READ_ONLY, so it can neither pay nor cancel; repeat the key through a gateway that can"
              .formatted(Ids.formatGatewayId(gatewayId));
    } else if (isImport(submission)) {
      cause =
          "bank %d has sent CompleteImport, so it can import no more entries"
              .formatted(Ids.getGatewayBank(gatewayId));
    } else {
      cause =
          "bank %d has not sent CompleteImport since the upgrade to payment ids; finish `zinnia journal import` for all of its journals and order tables, have its admin run `zinnia journal complete-import`, and repeat the key"
              .formatted(Ids.getGatewayBank(gatewayId));
    }
    return new SubmissionRefusedException(
        "the replicas refuse %s: %s".formatted(submission, cause), reason);
  }

  private static boolean isImport(TrackedSubmission submission) {
    return submission.getOutgoingOperation() instanceof Operation.Import;
  }
}

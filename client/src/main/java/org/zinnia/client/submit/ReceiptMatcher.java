package org.zinnia.client.submit;

import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.read.LostKeyFinder;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** Decides what the receipt for a submission's id means for that submission. */
final class ReceiptMatcher {
  static final UUID NO_REFERENCE = new UUID(0, 0);

  /** The meaning of a receipt. */
  sealed interface Match {}

  record Result(SubmissionResult result) implements Match {}

  /** {@code receipt} is of another operation, which has the id or has paid the reference. */
  record Conflict(Receipt receipt, @Nullable Receipt rejection) implements Match {
    PaymentConflictException createException(TrackedSubmission submission) {
      String subject =
          rejection != null
              ? "the reference of %s is paid with other accounts or another amount"
              : "%s was used for a different operation";
      return new PaymentConflictException(
          (subject + ": gateway %s sent %s, with the outcome %s at height %d")
              .formatted(
                  submission,
                  Ids.formatGatewayId(receipt.content().gatewayId()),
                  describeOperation(receipt.content().operation()),
                  receipt.outcome(),
                  receipt.blockProof().header().height()),
          receipt,
          rejection);
    }
  }

  private ReceiptMatcher() {}

  /**
   * Returns whether the result needs a second, <i>linked</i> receipt: that of the old entry which
   * an import names, or that of the transfer which paid a duplicate's reference.
   */
  static boolean needsLink(TrackedSubmission submission, Receipt receipt) {
    return !submission.isWatch()
        && (receipt.isDuplicateTransfer()
            ? isOwnReceipt(submission, receipt)
            : isImport(submission, receipt));
  }

  /** Returns false if {@code receipt} shows by itself that another operation has the id. */
  static boolean isOwnReceipt(TrackedSubmission submission, Receipt receipt) {
    return matchesOperation(submission, submission.getOperation(), receipt)
        || isImport(submission, receipt);
  }

  /** The submission has its linked receipt if it {@link #needsLink} and that can be found. */
  static Match matchReceipt(TrackedSubmission submission, Receipt receipt) {
    // Only the old payment of a lost key has a sequence number in place of the submission's id.
    boolean isOldPayment = receipt.content().id().isSequence() && !submission.getId().isSequence();
    Receipt linked = isOldPayment ? receipt : submission.getLinkedReceipt();
    if (linked != null && !receipt.isDuplicateTransfer()) {
      return matchesImportedEntry(submission, linked)
          ? new Result(submission.createResult(linked, null))
          : new Conflict(linked, null);
    }
    if (!matchesOperation(submission, submission.getOperation(), receipt)) {
      return new Conflict(receipt, null);
    }
    return linked == null
            || !(submission.getOperation() instanceof Operation.Transfer transfer)
            || transfer.movesSameFunds((Operation.Transfer) linked.content().operation())
        ? new Result(submission.createResult(receipt, linked))
        : new Conflict(linked, receipt);
  }

  /** A cancel answers every operation, and every receipt answers a cancel. */
  private static boolean matchesOperation(
      TrackedSubmission submission, Operation expected, Receipt receipt) {
    return expected.equals(receipt.content().operation())
        || receipt.outcome() == Outcome.CANCELLED
        || (expected instanceof Operation.Cancel && !submission.isWatch());
  }

  /** A submitted import is compared like any other operation. */
  private static boolean isImport(TrackedSubmission submission, Receipt receipt) {
    return PaymentFinder.isAppliedImport(receipt)
        && !(submission.getOperation() instanceof Operation.Import);
  }

  /** A missing reference equals the one that the old commands derived from the key. */
  private static boolean matchesImportedEntry(TrackedSubmission submission, Receipt imported) {
    String key = submission.getIdempotencyKey();
    if (key != null
        && submission.getOperation() instanceof Operation.Transfer transfer
        && imported.content().operation() instanceof Operation.Transfer old) {
      Set<UUID> missing =
          Set.of(NO_REFERENCE, LostKeyFinder.deriveReference(imported.content().gatewayId(), key));
      if (missing.contains(transfer.reference()) && missing.contains(old.reference())) {
        return transfer.movesSameFunds(old)
            && Objects.equals(transfer.notAfterMillis(), old.notAfterMillis());
      }
    }
    return matchesOperation(submission, submission.getOperation(), imported);
  }

  private static String describeOperation(Operation operation) {
    return operation instanceof Operation.Transfer transfer
        ? "%d minor units from %s to %s with reference %s"
            .formatted(
                transfer.amount(),
                Ids.formatAccountId(transfer.debitAccount()),
                Ids.formatAccountId(transfer.creditAccount()),
                transfer.reference())
        : operation.getClass().getSimpleName();
  }
}

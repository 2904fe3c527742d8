package org.zinnia.client.submit;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Keeps the first receipt of each of the newest final submissions. Beyond the bound for finality, a
 * recovery can displace those too. The first receipt usually has a commit certificate, which proves
 * who caused that. Runs on the client's loop.
 */
final class FinalReceiptAuditor implements ReceiptAuditor.Handler {
  private static final long PRESENTATION_INTERVAL_MILLIS = 5_000;

  private final Caller caller;
  private final List<Integer> order;
  private final BiConsumer<TrackedSubmission, TrackedBlock.Displacement> onDisplaced;
  private final Queue<TrackedSubmission> retained = new ArrayDeque<>();

  /** Follows the receipts that were retained when their epoch closed. */
  private final ReceiptAuditor auditor;

  private @Nullable Receipt newestReceipt;
  private int remainingPresentationCount;
  private int cursor;
  private long nextPresentationMillis;

  FinalReceiptAuditor(
      Caller caller,
      List<Integer> order,
      BiConsumer<TrackedSubmission, TrackedBlock.Displacement> onDisplaced) {
    this.caller = caller;
    this.order = order;
    this.onDisplaced = onDisplaced;
    auditor = new ReceiptAuditor(caller, this, order);
  }

  void retainSubmission(TrackedSubmission submission) {
    Receipt firstReceipt = submission.getDelivery().receipt();
    if (submission.getDelivery().block().getCertificateEpoch()
        < caller.getRuntime().getHistory().getEpoch()) {
      return;
    }
    retained.add(submission);
    while (retained.size() > caller.getRuntime().getRetainedReceiptLimit()) {
      retained.remove();
    }
    if (!firstReceipt.blockProof().isFinal() || remainingPresentationCount == 0) {
      newestReceipt = firstReceipt;
      remainingPresentationCount = order.size();
    }
  }

  /** Checks that the closed epoch's winner extends the retained receipts. */
  void auditClosedEpoch() {
    retained.forEach(auditor::trackSubmission);
    retained.clear();
    newestReceipt = null;
    remainingPresentationCount = 0;
  }

  /** Shows the newest certificate to one bank after another, until each has had it. */
  void runTasks(long nowMillis, int submitBank) {
    auditor.runTasks(nowMillis, submitBank);
    if (newestReceipt != null
        && remainingPresentationCount > 0
        && nowMillis >= nextPresentationMillis
        && caller.getRuntime().claimPresentation(TrackedBlock.getQueryRound(nowMillis))) {
      nextPresentationMillis = nowMillis + PRESENTATION_INTERVAL_MILLIS;
      remainingPresentationCount--;
      int bank = order.get(Math.floorMod(++cursor, order.size()));
      if (caller.getRuntime().getHistory().getCommittee().getBanks().contains(bank)) {
        auditor.presentReceipt(bank, newestReceipt);
      }
    }
  }

  void close() {
    auditor.close();
  }

  @Override
  public void onFinal(TrackedSubmission submission) {}

  @Override
  public void onDisplaced(TrackedSubmission submission, TrackedBlock.Displacement displacement) {
    onDisplaced.accept(submission, displacement);
  }
}

package org.zinnia.client;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Keeps the first receipt of each of the newest final submissions. Beyond the bound for finality, a
 * recovery can displace those too. The first receipt usually has a commit certificate, which proves
 * who caused that. Runs on the client's loop.
 */
final class FinalReceiptAuditor implements ReceiptAuditor.Handler {
  private static final long PRESENTATION_INTERVAL_MILLIS = 5_000;

  private record Retained(Submission submission, Receipt firstReceipt, TrackedBlock block) {}

  private final Caller caller;
  private final List<Integer> order;
  private final BiConsumer<Submission, TrackedBlock.Displacement> onDisplaced;
  private final Queue<Retained> retained = new ArrayDeque<>();

  /** Follows the receipts that were retained when their epoch closed. */
  private final ReceiptAuditor auditor;

  private @Nullable Receipt newestReceipt;
  private int remainingPresentationCount;
  private int cursor;
  private long nextPresentationMillis;

  FinalReceiptAuditor(
      Caller caller,
      List<Integer> order,
      BiConsumer<Submission, TrackedBlock.Displacement> onDisplaced) {
    this.caller = caller;
    this.order = order;
    this.onDisplaced = onDisplaced;
    auditor = new ReceiptAuditor(caller, this, order);
  }

  void retainReceipt(Submission submission, Receipt firstReceipt, TrackedBlock block) {
    if (block.getCertificateEpoch() < caller.getRuntime().getHistory().getEpoch()) {
      return;
    }
    retained.add(new Retained(submission, firstReceipt, block));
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
    for (Retained next = retained.poll(); next != null; next = retained.poll()) {
      next.submission.result = next.submission.result.withReceipt(next.firstReceipt);
      auditor.trackReceipt(next.submission, next.block);
    }
    newestReceipt = null;
    remainingPresentationCount = 0;
  }

  /** Shows the newest certificate to one bank after another, until each has had it. */
  void runTasks(long nowMillis, int submitBank) {
    auditor.runTasks(nowMillis, submitBank);
    if (newestReceipt != null
        && remainingPresentationCount > 0
        && nowMillis >= nextPresentationMillis
        && caller.getRuntime().claimPresentation(ReceiptAuditor.getRound(nowMillis))) {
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
  public void onFinal(Submission submission, TrackedBlock block, BlockProof finalProof) {}

  @Override
  public void onDisplaced(Submission submission, TrackedBlock.Displacement displacement) {
    onDisplaced.accept(submission, displacement);
  }
}

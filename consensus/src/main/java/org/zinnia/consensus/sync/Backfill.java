package org.zinnia.consensus.sync;

import java.util.ArrayDeque;
import java.util.List;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Fills in the history below a fetched checkpoint and the displaced blocks of all epochs, adds the
 * signatures that a recovery left out, and fetches again the blocks that turn out to be damaged.
 */
public final class Backfill {
  private final ReplicaContext context;
  private final BlockFetcher fetcher;
  private final PaymentRunFetcher paymentRuns;
  private final HistoryDownload history;
  private final BlockRepair repair;
  private final SignatureBackfill signatures;
  private final SignatureDelay signatureDelay;
  private final ArrayDeque<DisplacedSegment> displacedSegments = new ArrayDeque<>();
  private int queuedEpochCount;
  private long requestedChangeCount = -1;

  public Backfill(ReplicaContext context, BlockFetcher fetcher, PaymentRunFetcher paymentRuns) {
    this.paymentRuns = paymentRuns;
    this.context = context;
    this.fetcher = fetcher;
    signatureDelay = new SignatureDelay(context.getTimeMillis());
    history = new HistoryDownload(context, fetcher);
    repair = new BlockRepair(context, fetcher);
    signatures = new SignatureBackfill(context, fetcher);
  }

  public void runTasks() {
    ChainStore store = context.getStore();
    signatureDelay.recordState(
        fetcher.isRecovering(), fetcher.getFetchedBytes(), context.getTimeMillis());
    if (requestedChangeCount != fetcher.getChangeCount()) {
      requestedChangeCount = fetcher.getChangeCount();
      repair.requestBlocks();
      if (store.getLowestHeight() > 0) {
        // A vote needs the payment index, so that comes first. A replay can need an old block.
        if ((context.getEnvironment().hasSpaceForBackfill() && !paymentRuns.isFetching())
            || fetcher.isRecovering()) {
          history.requestBlocks();
        }
      } else {
        requestDisplacedBlocks();
        if (signatureDelay.hasEnded(context.getTimeMillis()) && !fetcher.isRecovering()) {
          signatures.requestBlocks();
        }
      }
    }
  }

  private void requestDisplacedBlocks() {
    List<EpochRecord> records = context.getHistory().getRecords();
    while (queuedEpochCount < records.size()) {
      displacedSegments.addAll(records.get(queuedEpochCount++).decision().displaced());
    }
    while (!displacedSegments.isEmpty()
        && fetcher.getDownload(displacedSegments.getFirst().tip(), BankSet.EMPTY).pollBlocks()
            != null) {
      displacedSegments.removeFirst();
    }
  }
}

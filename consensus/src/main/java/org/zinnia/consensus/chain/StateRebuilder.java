package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.MissingBlockException;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Computes the states of committed checkpoint blocks again, by executing the blocks above the last
 * certified state. It runs in the background on a copy of the ledger, one step at a time.
 */
public final class StateRebuilder {
  /** About 0.1 s. */
  private static final int STEP_ENTRY_COUNT = 400_000;

  /** The copy decides no id, so it keeps the keys of one block at most. */
  private static final KeyTableLimits UNUSED_KEY_LIMITS = new KeyTableLimits(1 << 15, 1, 2);

  private final ReplicaContext context;
  private final Executor executor;
  private final BlockFetcher fetcher;
  private final BiConsumer<BlockHeader, LedgerSnapshot> onState;
  private @Nullable Ledger ledger;
  private boolean isBusy;

  /**
   * @param onState receives each checkpoint block that is passed, with its hashed state
   */
  public StateRebuilder(
      ReplicaContext context,
      Executor executor,
      BlockFetcher fetcher,
      BiConsumer<BlockHeader, LedgerSnapshot> onState) {
    this.context = context;
    this.executor = executor;
    this.fetcher = fetcher;
    this.onState = onState;
  }

  public boolean hasLedger() {
    return ledger != null;
  }

  public void discardLedger() {
    ledger = null;
  }

  /**
   * Starts a step toward the committed block at {@code height}, unless one is running. The block
   * must be above {@code base}, which is null for the genesis state.
   */
  public void advanceToHeight(long height, @Nullable CertifiedSnapshot base) {
    if (isBusy || (base != null && !Branch.isCommitted(fetcher, base.checkpoint().getBlockId()))) {
      return;
    }
    LedgerSnapshot start = base == null ? executor.getGenesisSnapshot() : base.snapshot();
    Ledger copy = ledger;
    if (copy == null || copy.getHeight() >= height || copy.getHeight() < start.getHeight()) {
      copy =
          Ledger.fromSnapshot(
              start,
              context.getVerifier(),
              executor.getLedger().getGatewayKeys().createPrivateKeys(),
              UNUSED_KEY_LIMITS);
      ledger = copy;
    }
    List<BlockHeader> headers = listStepHeaders(copy.getHeight() + 1, height);
    if (!headers.isEmpty()) {
      startStep(copy, headers);
    }
  }

  /** A step ends at the next checkpoint block, or before a block that is not backfilled yet. */
  private List<BlockHeader> listStepHeaders(long firstHeight, long lastHeight) {
    List<BlockHeader> headers = new ArrayList<>();
    int entryCount = 0;
    for (long height = firstHeight;
        height <= lastHeight
            && entryCount < STEP_ENTRY_COUNT
            && (headers.isEmpty() || !headers.getLast().isCheckpoint());
        height++) {
      BlockId id = context.getStore().getCommittedId(height);
      BlockHeader header = id == null ? null : context.getStore().getHeader(id);
      if (header == null) {
        requestBlock(id);
        break;
      }
      headers.add(header);
      entryCount += header.resultCount();
    }
    return headers;
  }

  private void startStep(Ledger copy, List<BlockHeader> headers) {
    EpochHistory history = context.getHistory();
    BlockSource source = new ReplaySource(context.getStore(), fetcher::getCommittedId);
    BlockHeader last = headers.getLast();
    isBusy = true;
    context
        .getEnvironment()
        .<Runnable>runInBackground(
            () -> {
              try {
                headers.forEach(header -> executeBlock(copy, header, history, source));
              } catch (MissingBlockException exception) {
                return () ->
                    requestBlock(
                        exception.findBlockId(
                            new ReplaySource(context.getStore(), fetcher::pollCommittedId)));
              }
              Optional<LedgerSnapshot> state =
                  last.isCheckpoint() ? Optional.of(copy.takeSnapshot()) : Optional.empty();
              state.ifPresent(LedgerSnapshot::getStateRoot);
              return () -> state.ifPresent(snapshot -> onState.accept(last, snapshot));
            },
            continuation -> {
              isBusy = false;
              continuation.run();
            });
  }

  private static void executeBlock(
      Ledger copy, BlockHeader header, EpochHistory history, BlockSource source) {
    FullBlock block = source.getBlock(header.computeId());
    if (block == null) {
      throw new MissingBlockException("committed block", header.height(), header.computeId());
    }
    while (copy.getEpoch() < header.epoch()) {
      copy.beginEpoch(history.getRecords().get(copy.getEpoch()), history, source);
    }
    if (copy.isReplaying()) {
      // This reads the displaced blocks, and leaves the ledger unchanged if one is missing.
      copy.getReplayBatches();
    }
    copy.executeCertified(block);
    copy.setIndexedHeight(header.height());
  }

  private void requestBlock(@Nullable BlockId id) {
    if (id != null) {
      fetcher.requestWholeBlocks(List.of(id), BankSet.EMPTY);
    }
  }
}

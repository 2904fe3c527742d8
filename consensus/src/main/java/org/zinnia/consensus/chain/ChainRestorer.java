package org.zinnia.consensus.chain;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.RestartSnapshot;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;

/** Rebuilds the ledger at a start, from the saved snapshots and the stored blocks above them. */
final class ChainRestorer {
  private final ReplicaContext context;
  private final ChainStore store;
  private final Executor executor;
  private final EpochStarter epochStarter;

  ChainRestorer(ReplicaContext context, Executor executor, EpochStarter epochStarter) {
    this.context = context;
    this.executor = executor;
    this.epochStarter = epochStarter;
    store = context.getStore();
  }

  /** Returns the saved snapshot that the executor has loaded, or null if none is usable. */
  @Nullable CertifiedSnapshot loadSnapshot() {
    CertifiedSnapshot saved = store.loadSnapshot();
    BlockId savedId = saved == null ? null : saved.checkpoint().getBlockId();
    BlockHeader savedHeader =
        saved != null
                && savedId != null
                && Branch.isCommitted(store, savedId)
                && saved.hasCertifiedRoot()
            ? store.getHeader(savedId)
            : null;
    if (saved == null || savedHeader == null) {
      return null;
    }
    executor.loadSnapshot(saved.snapshot(), savedHeader);
    return saved;
  }

  /**
   * Executes the committed blocks above the executor's tip, and rolls the store back to the last
   * one that it executed. Returns the former tip if only a certificate is missing for the rest.
   *
   * @param stored the saved commit certificate
   */
  @Nullable BlockId executeStoredBlocks(
      @Nullable Certificate stored,
      long checkpointHeight,
      Consumer<ExecutedBlock> onCheckpointBlock) {
    long certifiedHeight =
        stored != null && stored.statement().epoch() == context.getEpoch()
            ? Math.max(checkpointHeight, stored.getRank().height())
            : checkpointHeight;
    RestartSnapshot restart = store.loadRestartSnapshot();
    tryLoadRestartSnapshot(restart, checkpointHeight, certifiedHeight);
    context.getListener().onStateLoaded(executor.getLedger().getGatewayKeys());
    if (executor.getCommittedId().height() == 0) {
      executor.getLedger().allocateAccounts();
    }
    BlockId id;
    while ((id = store.getCommittedId(executor.getCommittedId().height() + 1)) != null
        && epochStarter.beginEpochs()
        && (!executor.isReconciled() || id.height() <= certifiedHeight)
        && executor.executeStoredBlock(id, id.height() == checkpointHeight)) {
      store.prefetchBlock(store.getCommittedId(id.height() + BlockSource.PREFETCH_DISTANCE));
      onCheckpointBlock.accept(executor.commitLowestBlock());
      executor.markTipIndexed();
      if (id.height() == checkpointHeight) {
        tryLoadRestartSnapshot(restart, checkpointHeight, certifiedHeight);
      }
    }
    if (id == null) {
      return null;
    }
    BlockId formerTip = store.getCommittedTip();
    store.rollBack(id.height() - 1);
    return executor.isReconciled() && id.height() > certifiedHeight ? formerTip : null;
  }

  /** Skips to a committed {@code restart}, unless that passes over the checkpoint. */
  private void tryLoadRestartSnapshot(
      @Nullable RestartSnapshot restart, long checkpointHeight, long certifiedHeight) {
    BlockHeader header =
        restart != null && Branch.isCommitted(store, restart.id())
            ? store.getHeader(restart.id())
            : null;
    long height = executor.getCommittedId().height();
    if (restart != null
        && header != null
        && header.height() > height
        && (height >= checkpointHeight || header.height() < checkpointHeight)
        && header.height()
            <= (header.epoch() < context.getEpoch()
                ? context.getHistory().getStartHeader(header.epoch() + 1).height()
                : certifiedHeight)) {
      executor.loadSnapshot(restart.snapshot(), header);
    }
  }
}

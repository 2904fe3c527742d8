package org.zinnia.consensus.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.ReplayPreparation;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * Runs the steps of a recovery that cost time for each entry, so that they are compiled before a
 * fork needs them. It treats the committed blocks above the checkpoint as a displaced branch, whose
 * winner has some of the same entries. It uses a copy of the ledger and writes nothing.
 */
public final class RecoveryDryRun {
  private static final int MAXIMUM_ENTRY_COUNT = 400_000;

  /** The winner shares one block in this many, so the replay omits, defers and rejects entries. */
  private static final int SHARED_BLOCK_PERIOD = 3;

  private RecoveryDryRun() {}

  /**
   * Returns the number of replayed entries, which is 0 if {@code budget} has no room for the copy.
   * Any thread. Throws if a block or the index is unreadable, or if a block is rolled back
   * meanwhile.
   */
  public static long runRecoverySteps(
      ChainHead head, ChainStore store, GatewayKeys keys, HeapBudget budget) {
    CertifiedSnapshot checkpoint = head.checkpoint();
    if (checkpoint == null
        || !budget.canCopyState()
        || head.isStale()
        || checkpoint.snapshot().getUpgradeHeight() == 0
        || checkpoint.snapshot().getEpoch() != head.history().getEpoch()) {
      return 0;
    }
    Ledger ledger =
        Ledger.fromSnapshot(
            checkpoint.snapshot(), head.history().getVerifier(), keys.createPrivateKeys());
    long forkHeight = ledger.getHeight();
    ledger.setPaymentIndex(store.getPaymentIndex());
    ledger.setIndexedHeight(forkHeight);
    List<BlockId> ids = new ArrayList<>();
    BlockId id;
    for (int entryCount = 0;
        entryCount < MAXIMUM_ENTRY_COUNT
            && (id = store.getCommittedId(ledger.getHeight() + 1)) != null; ) {
      FullBlock content = transferContent(store.requireBlock(id));
      if (ids.size() % SHARED_BLOCK_PERIOD == 1) {
        ledger.executeCertified(content);
      } else {
        ledger.execute(List.of());
      }
      ids.add(id);
      entryCount += content.getOutcomes().length;
    }
    return ids.isEmpty() ? 0 : replayBranch(ledger, store, ids.getLast(), forkHeight);
  }

  private static FullBlock transferContent(FullBlock block) {
    byte[] bytes = CompactBlock.encodeContent(block).encode();
    FullBlock content = ByteReader.decode(bytes, CompactBlock::read).decodeBlock();
    content.verifyContent();
    return content;
  }

  private static long replayBranch(Ledger ledger, ChainStore store, BlockId tip, long forkHeight) {
    ReplayPlan plan =
        new ReplayPlan(
            Objects.requireNonNull(store.getHeader(tip)),
            List.of(new DisplacedSegment(tip, forkHeight, forkHeight, true)),
            forkHeight,
            RuleVersion.CURRENT);
    ReplayPreparation index = new ReplayPreparation(plan, store::getHeader, store);
    index.enableLookups(store.getPaymentIndex(), ledger.getForgottenHeight(), forkHeight);
    index.reserveKeys(KeyTableLimits.DEFAULT);
    index.indexBlocks(Long.MAX_VALUE, _ -> true);
    ledger.beginEpoch(index);
    long entryCount = 0;
    while (ledger.isReplaying()) {
      entryCount += DerivedBlock.execute(ledger, Runnable::run).getSummary().resultCount();
    }
    return entryCount;
  }
}

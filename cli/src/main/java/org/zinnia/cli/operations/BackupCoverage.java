package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.sync.SignatureGap;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.storage.FileChainStore;

/**
 * Which blocks a backup holds. A node that has taken a snapshot fetches the others in the
 * background.
 *
 * @param tipHeight the highest certified block. A catch-up stores higher ones before their
 *     certificate, and neither a restored node nor an export uses those.
 * @param isInRecovery whether the chain may end before the last epoch's replay does
 * @param incompleteBranchCount the displaced segments of the epoch records that lack a block
 * @param signatureGapHeight the lowest height at which blocks may be content-only, or null
 */
record BackupCoverage(
    long lowestHeight,
    long tipHeight,
    boolean isInRecovery,
    long incompleteBranchCount,
    @Nullable Long signatureGapHeight) {
  static BackupCoverage read(Path directory) throws IOException {
    try (FileChainStore store = FileChainStore.openWholeLog(directory, null)) {
      List<EpochRecord> records = EpochStore.loadRecords(store);
      long tipHeight = StoredChain.findCertifiedHeight(store, records);
      long incompleteBranchCount =
          records.stream()
              .flatMap(record -> record.decision().displaced().stream())
              .filter(segment -> !isStored(store, segment))
              .count();
      return new BackupCoverage(
          store.getLowestHeight(),
          tipHeight,
          !records.isEmpty() && !hasFinishedRecovery(store, records.getLast(), tipHeight),
          incompleteBranchCount,
          new SignatureGap(store).findLowestHeight());
    }
  }

  boolean isComplete() {
    return lowestHeight == 0
        && incompleteBranchCount == 0
        && signatureGapHeight == null
        && !isInRecovery;
  }

  String describe() {
    if (isComplete()) {
      return "It has the blocks up to height " + tipHeight + ".";
    }
    if (isInRecovery) {
      return "It is INCOMPLETE: it ends at height %d, during a recovery that can displace those blocks. A restored node finishes it with its peers."
          .formatted(tipHeight);
    }
    if (lowestHeight == 0 && incompleteBranchCount == 0) {
      return "It is INCOMPLETE: it has every result up to height %d, but blocks from height %d on may lack their entries' signatures. A restored node fetches them from its peers."
          .formatted(tipHeight, signatureGapHeight);
    }
    return "It is INCOMPLETE: it has the blocks of heights %d to %d, and lacks blocks of %d displaced branches. A restored node fetches the rest from its peers."
        .formatted(lowestHeight, tipHeight, incompleteBranchCount);
  }

  private static boolean hasFinishedRecovery(
      FileChainStore store, EpochRecord record, long tipHeight) {
    BlockId id = store.getCommittedId(tipHeight);
    BlockHeader tip = id == null ? null : store.getHeader(id);
    if (record.decision().winner().equals(tip)) {
      return record.decision().displaced().isEmpty();
    }
    return tip != null && tip.epoch() > record.getClosedEpoch() && !tip.hasFlag(BlockHeader.REPLAY);
  }

  private static boolean isStored(FileChainStore store, DisplacedSegment segment) {
    BlockId id = segment.tip();
    while (id.height() > segment.parentHeight()) {
      if (!(store.readBlock(id) instanceof StoreRead.Present<FullBlock>(FullBlock block))) {
        return false;
      }
      id = block.getHeader().getParentId();
    }
    return true;
  }
}

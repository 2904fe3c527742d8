package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.sync.SignatureGap;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.storage.FileChainStore;

/**
 * Which blocks a backup holds. A node that has taken a snapshot fetches the others in the
 * background.
 *
 * @param incompleteBranchCount the displaced segments of the epoch records that lack a block
 * @param signatureGapHeight the lowest height at which blocks may be content-only, or null
 */
record BackupCoverage(
    long lowestHeight,
    long tipHeight,
    long incompleteBranchCount,
    @Nullable Long signatureGapHeight) {
  static BackupCoverage read(Path directory) throws IOException {
    try (FileChainStore store = FileChainStore.openReadOnly(directory)) {
      BlockId tip = store.getCommittedTip();
      long incompleteBranchCount =
          EpochStore.loadRecords(store).stream()
              .flatMap(record -> record.decision().displaced().stream())
              .filter(segment -> !isStored(store, segment))
              .count();
      return new BackupCoverage(
          store.getLowestHeight(),
          tip == null ? 0 : tip.height(),
          incompleteBranchCount,
          new SignatureGap(store).findLowestHeight());
    }
  }

  boolean isComplete() {
    return lowestHeight == 0 && incompleteBranchCount == 0 && signatureGapHeight == null;
  }

  String describe() {
    if (isComplete()) {
      return "It has the blocks up to height " + tipHeight + ".";
    }
    if (lowestHeight == 0 && incompleteBranchCount == 0) {
      return "It is INCOMPLETE: it has every result up to height %d, but blocks from height %d on may lack their entries' signatures. A restored node fetches them from its peers."
          .formatted(tipHeight, signatureGapHeight);
    }
    return "It is INCOMPLETE: it has the blocks of heights %d to %d, and lacks blocks of %d displaced branches. A restored node fetches the rest from its peers."
        .formatted(lowestHeight, tipHeight, incompleteBranchCount);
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

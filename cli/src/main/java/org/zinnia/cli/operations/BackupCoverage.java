package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.sync.SignatureGap;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.storage.FileChainStore;

/**
 * Which blocks a backup holds. A node that has taken a snapshot fetches the others in the
 * background.
 *
 * @param tipHeight the highest certified block. A catch-up stores higher ones before their
 *     certificate, and neither a restored node nor an export uses those.
 * @param isInRecovery whether the chain may end before the last epoch's replay does
 * @param incompleteBranchCount the displaced segments of the epoch records that lack a block, and
 *     the fetched late branches with a damaged one
 * @param unfetchedLateBranchCount the branches that only a presented certificate names, and that
 *     are not stored. Retired keys can invent one, so they leave a backup complete.
 * @param signatureGapHeight the lowest height at which blocks may be content-only, or null
 */
record BackupCoverage(
    long lowestHeight,
    long tipHeight,
    boolean isInRecovery,
    long incompleteBranchCount,
    long unfetchedLateBranchCount,
    @Nullable Long signatureGapHeight) {
  static BackupCoverage read(Path directory) throws IOException {
    try (FileChainStore store = FileChainStore.openWholeLog(directory, null)) {
      List<EpochRecord> records = EpochStore.loadRecords(store);
      long tipHeight = StoredChain.findCertifiedHeight(store, records);
      Set<BlockId> completeIds = new HashSet<>();
      long incompleteBranchCount =
          records.stream()
              .flatMap(record -> record.decision().displaced().stream())
              .filter(
                  segment -> !isStored(store, segment.tip(), segment.parentHeight(), completeIds))
              .count();
      long unfetchedLateBranchCount = 0;
      for (BlockId tip : LateCertificates.listTips(store)) {
        Branch branch = Branch.find(store, tip);
        if (branch == null) {
          unfetchedLateBranchCount++;
        } else if (!isStored(store, tip, branch.forkHeight(), completeIds)) {
          incompleteBranchCount++;
        }
      }
      return new BackupCoverage(
          store.getLowestHeight(),
          tipHeight,
          !records.isEmpty() && !hasFinishedRecovery(store, records.getLast(), tipHeight),
          incompleteBranchCount,
          unfetchedLateBranchCount,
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
    return unfetchedLateBranchCount == 0
        ? describeHistory()
        : "%s It lacks %d branches that only a presented certificate names, which the node had not fetched."
            .formatted(describeHistory(), unfetchedLateBranchCount);
  }

  private String describeHistory() {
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

  /** {@code completeIds} collects the blocks of complete branches, so that each is read once. */
  private static boolean isStored(
      FileChainStore store, BlockId tip, long parentHeight, Set<BlockId> completeIds) {
    List<BlockId> ids = new ArrayList<>();
    BlockId id = tip;
    while (id.height() > parentHeight && !completeIds.contains(id)) {
      ids.add(id);
      if (!(store.readBlock(id) instanceof StoreRead.Present<FullBlock>(FullBlock block))) {
        return false;
      }
      id = block.getHeader().getParentId();
    }
    completeIds.addAll(ids);
    return true;
  }
}

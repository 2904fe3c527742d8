package org.zinnia.history.branch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;

/**
 * The displaced branches of the closed epochs, oldest epoch first.
 *
 * @param missingTips the tips of the saved branches that exist but are not readable here, and so
 *     are not among {@code views}
 * @param missingLateCertificates the certificates of closed epochs that no decision need list, and
 *     whose blocks are not readable here. A closed epoch's keys can invent one, so it makes an
 *     answer incomplete, and is no cause to refuse it.
 */
public record BranchListing(
    List<BranchReader> views,
    List<BlockId> missingTips,
    List<Certificate> missingLateCertificates) {
  static final BranchListing EMPTY = new BranchListing(List.of(), List.of(), List.of());

  /** Returns whether a displaced block of {@code epoch} is known to have a commit certificate. */
  public boolean hasSavedBranch(int epoch) {
    return views.stream().anyMatch(view -> view.getBranch().getEpoch() == epoch)
        || describeMissingBranches(epoch) != null;
  }

  /** Returns why the reversals of {@code epoch} are incomplete, or null if no cause is known. */
  public @Nullable String describeMissingBranches(int epoch) {
    List<Long> heights =
        missingLateCertificates.stream()
            .filter(certificate -> certificate.statement().epoch() == epoch)
            .map(certificate -> certificate.getBlockId().height())
            .toList();
    return heights.isEmpty()
        ? null
        : "this replica lacks the blocks of presented receipts at the heights %s, and is asking its peers for them"
            .formatted(heights);
  }

  /** Returns a branch whose certificate commits {@code id}, or null. */
  public @Nullable DisplacedBranch findBranch(BlockId id) {
    return views.stream()
        .map(BranchReader::getBranch)
        .filter(branch -> branch.containsBlock(id))
        .findFirst()
        .orElse(null);
  }
}

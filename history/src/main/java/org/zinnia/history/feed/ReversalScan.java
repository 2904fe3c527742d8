package org.zinnia.history.feed;

import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.incident.IncidentScope;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Reads the reversals that a bank's final feed delivers from height 0, with the displaced openings
 * of its accounts and without its transfers.
 */
public final class ReversalScan {
  private final ChainSource chain;
  private final ChainHead head;
  private final BranchListing listing;
  private final ReversalReader reader;

  /** Throws {@link DataUnavailableException} during a recovery. */
  public ReversalScan(ChainSource chain, ChainHead head, int bank) {
    this(chain, head, bank, (_, _) -> true);
  }

  /** The same for the openings, and for the displaced entries that {@code selector} accepts. */
  public ReversalScan(
      ChainSource chain, ChainHead head, int bank, BiPredicate<Batch, Integer> selector) {
    this(chain, head, new BranchRegistry(chain).listBranches(head), bank, selector);
  }

  /** The same for the branches of {@code listing}. */
  public ReversalScan(ChainSource chain, ChainHead head, BranchListing listing, int bank) {
    this(chain, head, listing, bank, (_, _) -> true);
  }

  private ReversalScan(
      ChainSource chain,
      ChainHead head,
      BranchListing listing,
      int bank,
      BiPredicate<Batch, Integer> selector) {
    if (!chain.createReader(head).isReconciled()) {
      throw new DataUnavailableException("the epoch change is not finished");
    }
    this.chain = chain;
    this.head = head;
    this.listing = listing;
    reader =
        new ReversalReader(
            chain,
            new FeedFilter(
                bank,
                /* includesSaved= */ false,
                /* includesOpenings= */ true,
                /* includesRejected= */ false),
            selector,
            0,
            Map.of());
  }

  /**
   * Returns why the scan lacks reversals of {@code epoch}, or null if no cause is known. Throws
   * {@link DataUnavailableException} during a backfill of that epoch.
   */
  public @Nullable String findIncompleteReason(int epoch) {
    IncidentScope.requireBackfill(chain.getStore(), head.history(), epoch);
    return listing.hasSavedBranch(epoch) && chain.createReader(head).findCauses(epoch) == null
        ? "this replica cannot prove yet who displaced a saved branch"
        : listing.describeMissingBranches(epoch);
  }

  /** Returns the next proofs, which may be none, or null at the end. */
  public @Nullable List<ReversalProof> readProofs() {
    FeedBatch batch = reader.readBatch(head, listing, _ -> false);
    return batch.state() == FeedBatch.State.REVERSING ? batch.createReversals() : null;
  }
}

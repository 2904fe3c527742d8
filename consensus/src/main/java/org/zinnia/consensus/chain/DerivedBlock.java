package org.zinnia.consensus.chain;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * The entries and outcomes of one replay block. They do not depend on the block's view or leader,
 * so a replica executes them ahead of the proposals, and hashes them on another thread.
 */
final class DerivedBlock {
  record Summary(
      EntryPayload payload,
      Digest resultsRoot,
      int resultCount,
      Function<Block, CompactBlock> encoder) {}

  private final List<Batch> batches;
  private final byte[] outcomes;
  private final RuleVersion rules;
  private final @Nullable Horizon horizon;
  private volatile @Nullable Summary summary;

  /** Takes a replay block that the ledger has executed. */
  DerivedBlock(List<Batch> batches, byte[] outcomes, RuleVersion rules, @Nullable Horizon horizon) {
    this.rules = rules;
    this.horizon = horizon;
    this.batches = batches;
    this.outcomes = outcomes;
  }

  /**
   * Executes the next replay block of {@code ledger}, and can read the index on this thread.
   *
   * @param shareWork is {@link Environment#shareWork}, and prepares the following block meanwhile
   */
  static DerivedBlock execute(Ledger ledger, Consumer<Runnable> shareWork) {
    return execute(ledger, ledger.createReplayLookups(), shareWork);
  }

  /** The same with a lookup for each of the block's batches. */
  static DerivedBlock execute(
      Ledger ledger, List<@Nullable BatchLookup> lookups, Consumer<Runnable> shareWork) {
    List<Batch> batches = ledger.getReplayBatches();
    shareWork.accept(ledger.prepareReplayReadAhead());
    RuleVersion rules = ledger.getReplayRules();
    // A replay does not move the horizon.
    Horizon horizon = rules.isLegacy() ? null : ledger.getHorizon();
    byte[] outcomes = ledger.execute(batches, lookups, 0, rules, LimitFinality.ALL_FINAL);
    return new DerivedBlock(batches, outcomes, rules, horizon);
  }

  /** Returns the version that the header names: that of the decision, but at least 3. */
  RuleVersion getHeaderRules() {
    return rules.isLegacy() ? RuleVersion.VERSION_3 : rules;
  }

  /** Returns null in the replay of a decision of versions 1 to 3. */
  @Nullable Horizon getHorizon() {
    return horizon;
  }

  List<Batch> getBatches() {
    return batches;
  }

  void undo(Ledger ledger) {
    ledger.undo(batches, outcomes);
  }

  boolean isHashed() {
    return summary != null;
  }

  /** Any thread. The first call does the hashing. */
  synchronized Summary getSummary() {
    if (summary == null) {
      MerkleTree results = ResultsTree.build(batches, outcomes);
      summary =
          new Summary(
              new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes),
              results.getRoot(),
              results.getLeafCount(),
              CompactBlock.encodeReplayBatches(batches));
    }
    return summary;
  }
}

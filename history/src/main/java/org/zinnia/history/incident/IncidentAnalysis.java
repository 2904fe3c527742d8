package org.zinnia.history.incident;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.branch.SurvivingResults;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/**
 * Computes an {@link IncidentSummary} in one pass over the displaced blocks. It holds a bounded
 * cache of blocks, and one hash for each reverted entry that a third branch could repeat.
 */
public final class IncidentAnalysis {

  private record Position(int bank, int currency) {}

  private record Sum(BigInteger amount, long transferCount) {
    Sum add(Sum other) {
      return new Sum(amount.add(other.amount), transferCount + other.transferCount);
    }
  }

  private final IncidentScope scope;
  private final ResultReader reader;
  private final LedgerSnapshot state;
  private final LongConsumer progress;
  private final Consumer<Reversal> reversals;
  private final long[] counts = new long[Disposition.values().length];
  private final Set<Digest> repeatableReversals = new HashSet<>();
  private final Map<Position, Sum> sums =
      new TreeMap<>(Comparator.comparingInt(Position::bank).thenComparingInt(Position::currency));
  private long unusedCount;

  private IncidentAnalysis(
      IncidentScope scope,
      ChainStore store,
      LedgerSnapshot state,
      LongConsumer progress,
      Consumer<Reversal> reversals) {
    this.scope = scope;
    this.state = state;
    this.progress = progress;
    this.reversals = reversals;
    reader = new ResultReader(store);
  }

  /**
   * Throws {@link IllegalStateException} if a block or an account is missing.
   *
   * @param state a state of the surviving history, which gives the accounts' currencies
   * @param progress receives the entry count after each block; an exception ends the analysis
   * @param reversals receives each distinct reverted entry, in log order
   */
  public static IncidentSummary computeSummary(
      IncidentScope scope,
      ChainStore store,
      LedgerSnapshot state,
      LongConsumer progress,
      Consumer<Reversal> reversals) {
    IncidentAnalysis analysis = new IncidentAnalysis(scope, store, state, progress, reversals);
    for (int index = 0; index < scope.branches().size(); index++) {
      analysis.analyzeBranch(index);
    }
    return analysis.createSummary();
  }

  /** Returns the state of {@code checkpoint}, or of the genesis if there is none. */
  public static LedgerSnapshot selectState(
      @Nullable CertifiedSnapshot checkpoint, EpochHistory history) {
    return checkpoint == null
        ? Ledger.fromGenesis(history.getGenesis(), history.getVerifier()).takeSnapshot()
        : checkpoint.snapshot();
  }

  private void analyzeBranch(int branchIndex) {
    DisplacedBranch branch = scope.branches().get(branchIndex);
    List<DisplacedBranch> laterBranches =
        scope.branches().subList(branchIndex + 1, scope.branches().size());
    BranchCurrencies currencies = new BranchCurrencies(state);
    SurvivingResults surviving =
        SurvivingResults.createBounded(reader, branch, scope.end().height());
    for (int index = 0; index < branch.chain().size(); index++) {
      BlockId id = branch.chain().get(index);
      BlockResults block = reader.readBlock(id);
      if (block != null) {
        currencies.recordOpenings(block.getBlock());
      }
      if (index >= branch.firstIndex()) {
        // A chain uses a key once, so only a diverging branch can repeat an entry.
        boolean isRepeatable = laterBranches.stream().anyMatch(later -> !later.containsBlock(id));
        DisplacedEntry.visitEntries(
            scope.epoch(),
            id,
            surviving,
            (_, _) -> true,
            entry -> countEntry(entry, currencies, isRepeatable));
        progress.accept(Arrays.stream(counts).sum());
      }
    }
  }

  private void countEntry(DisplacedEntry entry, BranchCurrencies currencies, boolean isRepeatable) {
    Disposition disposition = entry.getDisposition();
    counts[disposition.ordinal()]++;
    if (disposition != Disposition.REVERTED) {
      return;
    }
    unusedCount += entry.current() == null ? 1 : 0;
    // Every outcome but APPLIED states the same effect on the balances.
    boolean wasApplied = entry.previous().getOutcome() == Outcome.APPLIED;
    Digest result =
        Reversal.omitGateway(Reversal.selectContent(entry))
            .hashResult(wasApplied ? Outcome.APPLIED : Outcome.CANCELLED);
    if (isRepeatable ? repeatableReversals.add(result) : !repeatableReversals.contains(result)) {
      reversals.accept(applyReversal(entry, currencies));
    }
  }

  private Reversal applyReversal(DisplacedEntry entry, BranchCurrencies currencies) {
    EntryContent content = Reversal.selectContent(entry);
    ResultReader.Result current = entry.current();
    boolean wasApplied = entry.previous().getOutcome() == Outcome.APPLIED;
    boolean isApplied =
        current != null
            && current.getOutcome() == Outcome.APPLIED
            && current.getContent().isSamePayment(content);
    if (wasApplied == isApplied || !(content.operation() instanceof Operation.Transfer transfer)) {
      return new Reversal(entry, 0, 0);
    }
    int direction = isApplied ? 1 : -1;
    LongToIntFunction findCurrency =
        isApplied ? currencies::findSurvivingCurrency : currencies::findDisplacedCurrency;
    // Each account's currency is looked up by itself, so that a mismatch shows in the totals.
    int currency = findCurrency.applyAsInt(transfer.debitAccount());
    addAmount(transfer.debitAccount(), currency, -direction * transfer.amount(), 1);
    boolean isInternal =
        Ids.getAccountBank(transfer.debitAccount()) == Ids.getAccountBank(transfer.creditAccount());
    addAmount(
        transfer.creditAccount(),
        findCurrency.applyAsInt(transfer.creditAccount()),
        direction * transfer.amount(),
        isInternal ? 0 : 1);
    return new Reversal(entry, direction, currency);
  }

  private void addAmount(long accountId, int currency, long amount, int transferCount) {
    sums.merge(
        new Position(Ids.getAccountBank(accountId), currency),
        new Sum(BigInteger.valueOf(amount), transferCount),
        Sum::add);
  }

  private IncidentSummary createSummary() {
    List<IncidentSummary.NetChange> netChanges = new ArrayList<>();
    sums.forEach(
        (position, sum) ->
            netChanges.add(
                new IncidentSummary.NetChange(
                    position.bank, position.currency, sum.amount.toString(), sum.transferCount)));
    return new IncidentSummary(
        scope.end().computeId(),
        scope.listBranchTips(),
        counts[Disposition.KEPT.ordinal()],
        counts[Disposition.REPLAYED.ordinal()],
        counts[Disposition.REVERTED.ordinal()],
        unusedCount,
        netChanges);
  }
}

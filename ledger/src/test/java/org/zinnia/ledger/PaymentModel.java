package org.zinnia.ledger;

import static org.zinnia.protocol.entry.Outcome.APPLIED;
import static org.zinnia.protocol.entry.Outcome.CANCELLED;
import static org.zinnia.protocol.entry.Outcome.REJECTED_DUPLICATE_REPAYMENT;
import static org.zinnia.protocol.entry.Outcome.REJECTED_INSUFFICIENT_FUNDS;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_DEFERRED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_ID_USED;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_REFERENCE_UNPAID;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_EPOCH;
import static org.zinnia.protocol.entry.Outcome.SKIPPED_WRONG_HORIZON;

import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Stream;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;

/**
 * The rules for the ids, the references and the horizon of one bank, as searches in the list of its
 * results. Its transfers move funds between PAYER and another account of the bank.
 */
final class PaymentModel {
  private static final long MARGIN_MILLIS = 120_000;

  record Result(TestEntry entry, Outcome outcome, long height, long timeMillis) {}

  private record Mark(long height, int entryCount, long timeMillis) {}

  final List<Result> results = new ArrayList<>();
  long height;
  long horizonHeight;
  long forgottenHeight;

  private final Retention retention;
  private final List<Mark> marks = new ArrayList<>();
  private final TreeSet<Long> loweredExpiries = new TreeSet<>();
  private long expiryMillis;
  private long forgottenExpiryMillis;
  private long blockMillis;
  private long moveMillis;
  private int markedCount;
  private int epoch;

  /** {@code retention} must be so small that each block with a result can get a mark. */
  PaymentModel(Retention retention) {
    this.retention = retention;
  }

  PaymentModel createCopy() {
    var copy = new PaymentModel(retention);
    copy.results.addAll(results);
    copy.height = height;
    copy.horizonHeight = horizonHeight;
    copy.forgottenHeight = forgottenHeight;
    copy.marks.addAll(marks);
    copy.loweredExpiries.addAll(loweredExpiries);
    copy.expiryMillis = expiryMillis;
    copy.forgottenExpiryMillis = forgottenExpiryMillis;
    copy.moveMillis = moveMillis;
    copy.markedCount = markedCount;
    copy.epoch = epoch;
    return copy;
  }

  List<Outcome> executeBlock(List<TestEntry> entries, long timeMillis) {
    height++;
    blockMillis = timeMillis;
    var outcomes = entries.stream().map(entry -> recordResult(entry, executeEntry(entry))).toList();
    while (!loweredExpiries.isEmpty() && loweredExpiries.first() + 60_000 <= timeMillis) {
      long restoredMillis = loweredExpiries.removeFirst();
      expiryMillis = Math.max(expiryMillis, restoredMillis);
      forgottenExpiryMillis = Math.max(forgottenExpiryMillis, restoredMillis);
    }
    if (expiryMillis > timeMillis + 3_600_000) {
      loweredExpiries.add(expiryMillis);
      expiryMillis = timeMillis + MARGIN_MILLIS;
      forgottenExpiryMillis = Math.min(forgottenExpiryMillis, expiryMillis);
    }
    moveMillis = Math.min(moveMillis, timeMillis);
    Mark eligible =
        marks.stream()
            .filter(mark -> timeMillis - mark.timeMillis > retention.minimumMillis())
            .filter(mark -> results.size() - mark.entryCount >= retention.minimumEntryCount())
            .reduce(new Mark(0, 0, 0), (_, later) -> later);
    if (eligible.height > horizonHeight
        && (horizonHeight == 0 || timeMillis - moveMillis >= 60_000)) {
      forgottenHeight = horizonHeight;
      forgottenExpiryMillis = expiryMillis;
      horizonHeight = eligible.height;
      expiryMillis = Math.max(expiryMillis, eligible.timeMillis + MARGIN_MILLIS);
      moveMillis = timeMillis;
      marks.removeIf(mark -> mark.height <= horizonHeight);
    }
    if (results.size() > markedCount && timeMillis >= getLastMarkMillis()) {
      addMark(timeMillis);
    }
    return outcomes;
  }

  /**
   * Starts the next epoch. Each pass is one block.
   *
   * @param winnerMillis the time of the last block
   */
  List<Outcome> replayResults(List<Result> displaced, long winnerMillis) {
    epoch++;
    long latestMillis =
        displaced.stream()
            .mapToLong(Result::timeMillis)
            .reduce(Math.max(winnerMillis, getLastMarkMillis()), Math::max);
    marks.removeIf(mark -> mark.height == height);
    addMark(latestMillis);
    var outcomes = new ArrayList<Outcome>();
    List<Result> queue = displaced;
    boolean isFinalPass = false;
    for (int pass = 0; !queue.isEmpty(); pass++) {
      height++;
      var deferred = new ArrayList<Result>();
      int start = outcomes.size();
      for (Result result : queue) {
        outcomes.add(recordResult(result.entry, replayResult(result, isFinalPass)));
        if (outcomes.getLast() == SKIPPED_DEFERRED) {
          deferred.add(result);
        }
      }
      queue = deferred;
      isFinalPass =
          outcomes.lastIndexOf(APPLIED) < start || pass + 1 == LedgerLimits.MAXIMUM_RETRY_PASSES;
    }
    return outcomes;
  }

  long computeBalance(long accountId) {
    return 100
        + results.stream()
            .filter(result -> result.outcome == APPLIED)
            .map(result -> (Operation.Transfer) result.entry.content().operation())
            .mapToLong(
                transfer ->
                    transfer.debitAccount() == accountId ? -transfer.amount() : transfer.amount())
            .sum();
  }

  private void addMark(long timeMillis) {
    marks.add(new Mark(height, results.size(), timeMillis));
    markedCount = results.size();
  }

  private long getLastMarkMillis() {
    return marks.isEmpty() ? 0 : marks.getLast().timeMillis;
  }

  private long getLatestSignedMillis() {
    return Math.max(
        blockMillis + 60_000, expiryMillis <= blockMillis + 3_600_000 ? expiryMillis : 0);
  }

  private Outcome executeEntry(TestEntry entry) {
    if (entry.epoch() != epoch) {
      return SKIPPED_WRONG_EPOCH;
    } else if (entry.horizon().height() < forgottenHeight
        || entry.horizon().height() > horizonHeight
        || entry.horizon().expiryMillis() < forgottenExpiryMillis
        || entry.horizon().expiryMillis() > getLatestSignedMillis()) {
      return SKIPPED_WRONG_HORIZON;
    }
    return isIdUsed(entry) ? SKIPPED_ID_USED : applyOperation(entry);
  }

  private Outcome replayResult(Result result, boolean isFinalPass) {
    if (isIdUsed(result.entry)) {
      return SKIPPED_ID_USED;
    }
    Outcome outcome = applyOperation(result.entry);
    return switch (result.outcome) {
      case APPLIED ->
          outcome == REJECTED_INSUFFICIENT_FUNDS && !isFinalPass ? SKIPPED_DEFERRED : outcome;
      case REJECTED_DUPLICATE_REPAYMENT ->
          outcome == result.outcome ? outcome : SKIPPED_REFERENCE_UNPAID;
      default -> result.outcome;
    };
  }

  private Outcome applyOperation(TestEntry entry) {
    if (!(entry.content().operation() instanceof Operation.Transfer transfer)) {
      return CANCELLED;
    }
    boolean isPaid =
        !transfer.reference().equals(new UUID(0, 0))
            && streamRetainedResults()
                .anyMatch(
                    result ->
                        result.outcome == APPLIED
                            && result.entry.content().operation() instanceof Operation.Transfer paid
                            && paid.reference().equals(transfer.reference()));
    if (isPaid) {
      return REJECTED_DUPLICATE_REPAYMENT;
    }
    return computeBalance(transfer.debitAccount()) < transfer.amount()
        ? REJECTED_INSUFFICIENT_FUNDS
        : APPLIED;
  }

  private boolean isIdUsed(TestEntry entry) {
    return streamRetainedResults()
        .anyMatch(result -> result.entry.content().id().equals(entry.content().id()));
  }

  private Stream<Result> streamRetainedResults() {
    return results.stream().filter(result -> result.height > forgottenHeight);
  }

  private Outcome recordResult(TestEntry entry, Outcome outcome) {
    if (!outcome.isSkipped()) {
      results.add(new Result(entry, outcome, height, blockMillis));
    }
    return outcome;
  }
}

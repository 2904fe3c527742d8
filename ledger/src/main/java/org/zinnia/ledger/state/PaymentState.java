package org.zinnia.ledger.state;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation.ApproveAccountLimit;
import org.zinnia.protocol.entry.Retention;

/**
 * The mutable form of a {@link PaymentRecord}. The {@link UndoLog} undoes every change except that
 * of the entry count, so that an ordinary block adds nothing to it.
 */
public final class PaymentState {
  private final UndoLog undoLog;
  private long upgradeHeight;
  private BankSet importingBanks;
  private Retention retention;
  private long retentionVersion;
  private long entryCount;
  private HorizonState horizon;
  private List<Integer> pageLimits;

  PaymentState(PaymentRecord record, UndoLog undoLog) {
    this.undoLog = undoLog;
    upgradeHeight = record.upgradeHeight();
    importingBanks = record.importingBanks();
    retention = record.retention();
    retentionVersion = record.retentionVersion();
    entryCount = record.entryCount();
    horizon = record.horizon();
    pageLimits = record.pageLimits();
  }

  public PaymentRecord toRecord() {
    return new PaymentRecord(
        upgradeHeight,
        importingBanks,
        retention,
        retentionVersion,
        entryCount,
        horizon,
        pageLimits);
  }

  public long getUpgradeHeight() {
    return upgradeHeight;
  }

  /** The first {@code bankCount} banks must import, unless the chain starts with this block. */
  public void beginUpgradeBlock(long height, int bankCount) {
    undoLog.addAction(
        () -> {
          upgradeHeight = 0;
          importingBanks = BankSet.EMPTY;
        });
    upgradeHeight = height;
    importingBanks = BankSet.of(IntStream.range(0, height == 1 ? 0 : bankCount).toArray());
  }

  /** Returns true for every bank before the upgrade block. */
  public boolean isImporting(int bank) {
    return upgradeHeight == 0 || importingBanks.contains(bank);
  }

  public void completeImport(int bank) {
    BankSet previous = importingBanks;
    undoLog.addAction(() -> importingBanks = previous);
    importingBanks = previous.subtract(BankSet.of(bank));
  }

  public Retention getRetention() {
    return retention;
  }

  public long getRetentionVersion() {
    return retentionVersion;
  }

  public void setRetention(Retention newRetention, long version) {
    Retention previous = retention;
    long previousVersion = retentionVersion;
    undoLog.addAction(
        () -> {
          retention = previous;
          retentionVersion = previousVersion;
        });
    retention = newRetention;
    retentionVersion = version;
  }

  /** Returns the number of account pages from which the bank can open no further page. */
  public int getPageLimit(int bank) {
    return Math.max(ApproveAccountLimit.DEFAULT_PAGE_COUNT, getDecidedPageLimit(bank));
  }

  public void setPageLimit(int bank, int pageCount) {
    List<Integer> previous = pageLimits;
    undoLog.addAction(() -> pageLimits = previous);
    pageLimits =
        IntStream.range(0, Math.max(previous.size(), bank + 1))
            .mapToObj(index -> index == bank ? pageCount : getDecidedPageLimit(index))
            .toList();
  }

  private int getDecidedPageLimit(int bank) {
    return bank < pageLimits.size() ? pageLimits.get(bank) : 0;
  }

  /** Returns the number of results from the upgrade block on. */
  public long getEntryCount() {
    return entryCount;
  }

  /** {@code resultCount} is negative for a block that is about to be undone. */
  public void addToEntryCount(long resultCount) {
    entryCount += upgradeHeight == 0 ? 0 : resultCount;
  }

  public Horizon getHorizon() {
    return horizon.horizon();
  }

  public long getForgottenHeight() {
    return horizon.forgotten().height();
  }

  /** Returns whether the next block outside a replay accepts a group with this horizon. */
  public boolean isValidHorizon(Horizon signed) {
    return horizon.acceptsHorizon(signed);
  }

  /** Returns whether a block of {@code timeMillis} is too early for a group's {@code signed}. */
  public boolean isSignedAhead(Horizon signed, long timeMillis) {
    return horizon.isSignedAhead(signed, timeMillis, retention);
  }

  /** Call this at the start of an epoch, which cannot be undone. */
  public void markWinner(long height, long latestMillis) {
    horizon = horizon.markWinner(new HorizonState.Mark(height, entryCount, latestMillis));
  }

  /** Call this after the entries of each block with payment ids outside a replay. */
  public void advanceHorizon(long height, long timeMillis, RuleVersion rules) {
    setHorizon(
        horizon.advance(new HorizonState.Mark(height, entryCount, timeMillis), retention, rules));
  }

  /**
   * Lets the horizon pass the blocks that false clocks have dated long after {@code timeMillis}.
   */
  public void releaseMarks(long timeMillis) {
    setHorizon(horizon.releaseMarks(timeMillis, retention));
  }

  private void setHorizon(HorizonState next) {
    HorizonState previous = horizon;
    horizon = next;
    if (!horizon.equals(previous)) {
      undoLog.addLargeAction(() -> horizon = previous);
    }
  }
}

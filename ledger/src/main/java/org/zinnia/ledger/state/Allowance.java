package org.zinnia.ledger.state;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.BankControls.GatewayControl;

/** A gateway's limits, and what it has paid in the current period. */
public final class Allowance {
  private GatewayLimits limits;
  private long height;
  private long periodStartMillis;
  private long periodAmount;

  public Allowance(GatewayLimits limits) {
    this.limits = limits;
  }

  public GatewayLimits getLimits() {
    return limits;
  }

  /** Returns the height of the block that applied the limits, or 0 for version 0. */
  public long getHeight() {
    return height;
  }

  public long getPeriodStartMillis() {
    return periodStartMillis;
  }

  /** The period's amount stays, so a change of the limits does not renew the period limit. */
  public void setLimits(GatewayLimits newLimits, long blockHeight, UndoLog undoLog) {
    GatewayLimits oldLimits = limits;
    long oldHeight = height;
    undoLog.addAction(
        () -> {
          limits = oldLimits;
          height = oldHeight;
        });
    limits = newLimits;
    height = blockHeight;
  }

  /**
   * Call this before {@link #setLimits}. Moves the sum into a longer period that began during its
   * own.
   */
  public void carryIntoLongerPeriod(GatewayLimits newLimits, long timeMillis, UndoLog undoLog) {
    if (newLimits.periodSeconds() > limits.periodSeconds()) {
      long startMillis = newLimits.computePeriodStartMillis(timeMillis);
      if (periodStartMillis < startMillis
          && startMillis - periodStartMillis < limits.periodSeconds() * 1000L) {
        setPeriod(startMillis, periodAmount, undoLog);
      }
    }
  }

  /**
   * Moves the sum of a later period into that of {@code timeMillis}. So a time that falls at the
   * start of an epoch neither renews the limit nor blocks the gateway until the later period ends.
   */
  public void carryIntoEarlierPeriod(long timeMillis, UndoLog undoLog) {
    if (timeMillis < periodStartMillis && limits.hasPeriodLimit()) {
      setPeriod(limits.computePeriodStartMillis(timeMillis), periodAmount, undoLog);
    }
  }

  /** Returns why the limits forbid the transfer, or null. It does not check the period limit. */
  public @Nullable Outcome checkTransfer(long debitAccount, long amount, AccountTable accounts) {
    boolean hasRole =
        switch (limits.role()) {
          case READ_ONLY -> false;
          case PAYING -> !accounts.isFundingAccount(debitAccount);
          case FUNDING -> true;
        };
    if (!hasRole || !limits.containsAccount(debitAccount)) {
      return Outcome.REJECTED_NOT_AUTHORIZED;
    }
    return amount > limits.transferLimit() ? Outcome.REJECTED_LIMIT_EXCEEDED : null;
  }

  public boolean exceedsPeriodLimit(long amount, long timeMillis) {
    if (!limits.hasPeriodLimit()) {
      return false;
    }
    // A replay adds amounts without this check, so the sum can have overflowed.
    long paidAmount = isCurrentPeriod(timeMillis) ? periodAmount : 0;
    return paidAmount < 0 || amount > limits.periodLimit() - paidAmount;
  }

  /** Counts a transfer. Undo it with {@link #subtractAmount}, and then with {@code undoLog}. */
  public void addAmount(long amount, long timeMillis, UndoLog undoLog) {
    if (!limits.hasPeriodLimit()) {
      return;
    }
    if (!isCurrentPeriod(timeMillis)) {
      setPeriod(limits.computePeriodStartMillis(timeMillis), 0, undoLog);
    }
    periodAmount += amount;
  }

  public void subtractAmount(long amount) {
    if (limits.hasPeriodLimit()) {
      periodAmount -= amount;
    }
  }

  GatewayControl toRecord(int gatewayId) {
    return new GatewayControl(gatewayId, limits, height, periodStartMillis, periodAmount);
  }

  void loadRecord(GatewayControl record) {
    limits = record.limits();
    height = record.height();
    periodStartMillis = record.periodStartMillis();
    periodAmount = record.periodAmount();
  }

  private void setPeriod(long startMillis, long amount, UndoLog undoLog) {
    long oldStartMillis = periodStartMillis;
    long oldAmount = periodAmount;
    undoLog.addAction(
        () -> {
          periodStartMillis = oldStartMillis;
          periodAmount = oldAmount;
        });
    periodStartMillis = startMillis;
    periodAmount = amount;
  }

  /** An earlier time is another period too: a closed epoch can have ended far in the future. */
  private boolean isCurrentPeriod(long timeMillis) {
    long startMillis = limits.computePeriodStartMillis(timeMillis);
    return periodStartMillis >= startMillis
        && periodStartMillis - startMillis < limits.periodSeconds() * 1000L;
  }
}

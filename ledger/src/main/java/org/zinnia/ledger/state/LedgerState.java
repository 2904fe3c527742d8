package org.zinnia.ledger.state;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.state.legacy.ClaimState;
import org.zinnia.ledger.state.legacy.ReservationPage;
import org.zinnia.ledger.state.legacy.ReservationTable;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Operation.ApproveFundingAccount;
import org.zinnia.protocol.epoch.BankChanges;

/** The banks and their accounts. */
public final class LedgerState {
  private final AccountTable accounts;
  private final UndoLog undoLog = new UndoLog();
  private final NavigableMap<Integer, ReservationTable> reservationsByBank = new TreeMap<>();
  private final PaymentState payments;
  private Bank[] banks;

  /** The banks that an admin quorum counts. New ones join when the old approvals expire. */
  private int votingBankCount;

  private boolean hasDeadlines;
  private boolean hasStartMarkers;

  /** Written so that the compiler keeps the loads of {@link #prefetchSenders}. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** Shares {@code reservationPages} and {@code frozenPages}. */
  public LedgerState(
      List<BankRecord> bankRecords,
      List<ReservationPage> reservationPages,
      List<AccountPage> frozenPages,
      PaymentRecord paymentRecord,
      boolean hasDeadlines,
      boolean hasStartMarkers) {
    payments = new PaymentState(paymentRecord, undoLog);
    this.hasDeadlines = hasDeadlines;
    this.hasStartMarkers = hasStartMarkers;
    banks = bankRecords.stream().map(Bank::new).toArray(Bank[]::new);
    votingBankCount = banks.length;
    accounts = new AccountTable(banks.length);
    frozenPages.forEach(accounts::putPage);
    reservationPages.forEach(page -> getReservations(page.getBank()).addPage(page));
  }

  public List<Bank> getBanks() {
    return Arrays.asList(banks);
  }

  public AccountTable getAccounts() {
    return accounts;
  }

  public PaymentState getPayments() {
    return payments;
  }

  /**
   * Removes the bank's claims and reservations, once no block of version 3 can follow. Its used
   * numbers stay, because they prove which old entries were reverted.
   */
  public void removeLegacyState(int bank) {
    ReservationTable reservations = reservationsByBank.remove(bank);
    undoLog.addAction(() -> reservationsByBank.compute(bank, (_, _) -> reservations));
    banks[bank].listGateways().stream()
        .filter(gateway -> !gateway.getClaims().equals(ClaimState.NONE))
        .forEach(gateway -> gateway.setClaims(ClaimState.NONE, undoLog));
  }

  public ReservationTable getReservations(int bank) {
    return reservationsByBank.computeIfAbsent(bank, ReservationTable::new);
  }

  /** Returns the pages by bank, and each bank's oldest first. */
  public List<ReservationPage> freezeReservations() {
    return reservationsByBank.values().stream()
        .flatMap(table -> table.freezePages().stream())
        .toList();
  }

  public UndoLog getUndoLog() {
    return undoLog;
  }

  public int getAdminQuorum() {
    return Thresholds.getQuorum(votingBankCount);
  }

  /** Returns whether a transfer may have a deadline. */
  public boolean hasDeadlines() {
    return hasDeadlines;
  }

  public void enableDeadlines() {
    boolean hadDeadlines = hasDeadlines;
    undoLog.addAction(() -> hasDeadlines = hadDeadlines);
    hasDeadlines = true;
  }

  /** Returns whether a snapshot marks the start of each registry. */
  public boolean hasStartMarkers() {
    return hasStartMarkers;
  }

  public void enableStartMarkers() {
    if (!hasStartMarkers) {
      undoLog.addAction(() -> hasStartMarkers = false);
      hasStartMarkers = true;
    }
  }

  /** Applies a decision's changes after its winner, which is at {@code height}. It has no undo. */
  public void applyBankChanges(BankChanges changes, long height) {
    for (BankChanges.KeyReset reset : changes.keyResets()) {
      banks[reset.bank()].resetAdminKey(new BankRecord.AdminKey(height, reset.key()));
      getGateway(Ids.createAdminId(reset.bank())).setKey(reset.key());
    }
    for (Member member : changes.newMembers()) {
      int bank = banks.length;
      banks = Arrays.copyOf(banks, bank + 1);
      banks[bank] = new Bank(BankRecord.createInitial(bank, member.adminKey()));
      accounts.addBank();
    }
  }

  public @Nullable Gateway findGateway(int gatewayId) {
    int bank = Ids.getGatewayBank(gatewayId);
    return bank < banks.length ? banks[bank].findGateway(gatewayId) : null;
  }

  /**
   * Like {@link AccountTable#prefetchAccounts}, for the groups and the senders of these entries.
   */
  public void prefetchSenders(Batch batch, int startIndex, int endIndex) {
    int firstGroup = batch.getGroupIndex(startIndex);
    @Nullable Object[] senders = new Object[batch.getGroupIndex(endIndex - 1) - firstGroup + 1];
    long sum = 0;
    for (int group = 0; group < senders.length; group++) {
      int index = batch.getGroupStart(firstGroup + group);
      int gatewayId = batch.getGatewayId(index);
      sum += batch.getEntryEpoch(index);
      if (Ids.getGatewayBank(gatewayId) < banks.length) {
        senders[group] = banks[Ids.getGatewayBank(gatewayId)].findUnreadGateway(gatewayId);
      }
    }
    for (Object sender : senders) {
      sum +=
          sender instanceof Gateway gateway && !gateway.isRevoked() ? gateway.getLimitHeight() : 0;
    }
    prefetchSum = sum;
  }

  public Gateway getGateway(int gatewayId) {
    Gateway gateway = findGateway(gatewayId);
    if (gateway == null) {
      throw new IllegalStateException(
          "gateway " + Ids.formatGatewayId(gatewayId) + " does not exist");
    }
    return gateway;
  }

  public boolean isUsed(int gatewayId, long sequence) {
    Gateway gateway = findGateway(gatewayId);
    return gateway != null && gateway.isUsed(sequence);
  }

  /**
   * Removes all approvals, and returns the action that restores them. An admin quorum then counts
   * {@code bankCount} banks.
   */
  public Runnable expireApprovals(int bankCount) {
    int oldBankCount = votingBankCount;
    votingBankCount = bankCount;
    List<Map<ByteBuffer, Operation>> expiredDecisions =
        getBanks().stream()
            .<Map<ByteBuffer, Operation>>map(bank -> new TreeMap<>(bank.getDecisionApprovals()))
            .toList();
    getBanks().forEach(bank -> bank.getDecisionApprovals().clear());
    List<List<ApproveFundingAccount>> expired =
        getBanks().stream().map(bank -> List.copyOf(bank.getApprovals())).toList();
    getBanks().forEach(bank -> bank.getApprovals().clear());
    return () -> {
      votingBankCount = oldBankCount;
      for (int bank = 0; bank < banks.length; bank++) {
        banks[bank].getApprovals().addAll(expired.get(bank));
        banks[bank].getDecisionApprovals().putAll(expiredDecisions.get(bank));
      }
    };
  }

  /** Returns the key of each gateway and admin identity that is not revoked. */
  public Map<Integer, PublicKey> collectValidKeys() {
    Map<Integer, PublicKey> keys = new HashMap<>();
    for (Bank bank : banks) {
      for (Gateway gateway : bank.listGateways()) {
        if (!gateway.isRevoked()) {
          keys.put(gateway.getId(), gateway.getKey());
        }
      }
    }
    return keys;
  }
}

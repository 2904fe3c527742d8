package org.zinnia.ledger.state;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.BankRecord.AdminKey;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Operation.ApproveFundingAccount;
import org.zinnia.protocol.receipt.BankControls;
import org.zinnia.protocol.receipt.BankControls.Suspension;

/** The mutable state of one bank except its accounts. */
public final class Bank {
  private final SparseArray<Gateway> gateways = new SparseArray<>();
  private final List<AdminKey> adminKeys;
  private final Set<PublicKey> usedAdminKeys = new TreeSet<>();
  private final Set<ApproveFundingAccount> approvals;
  private final List<Suspension> suspensions;
  private final NavigableMap<Long, Long> creditVersions = new TreeMap<>();

  /** By their encoding. A tree, because a bank could choose values with equal hash codes. */
  private final NavigableMap<ByteBuffer, Operation> decisionApprovals = new TreeMap<>();

  private boolean isSuspended;
  private int intervalCount;
  private int resetCount;

  Bank(BankRecord record) {
    adminKeys = new ArrayList<>();
    record.adminKeys().forEach(this::addAdminKey);
    approvals = new LinkedHashSet<>(record.approvals());
    record.gateways().forEach(this::addGateway);
    BankControls controls = record.controls();
    for (BankControls.GatewayControl control : controls.gateways()) {
      Gateway gateway = findGateway(control.gatewayId());
      InvalidDataException.require(
          gateway != null && control.limits().isValid(), "invalid limits: %s", control);
      Objects.requireNonNull(gateway).getAllowance().loadRecord(control);
    }
    suspensions = new ArrayList<>(controls.suspensions());
    isSuspended = controls.isSuspended();
    resetCount = controls.resetCount();
    controls
        .creditVersions()
        .forEach(credit -> creditVersions.put(credit.accountId(), credit.versionMillis()));
    controls
        .approvals()
        .forEach(approval -> decisionApprovals.put(ByteBuffer.wrap(approval.encode()), approval));
  }

  /** Ignores the bank bits of {@code gatewayId}. */
  public @Nullable Gateway findGateway(int gatewayId) {
    return gateways.get(Ids.getGatewayIndex(gatewayId));
  }

  /** The same without the cast, which would wait for the gateway to be in the cache. */
  @Nullable Object findUnreadGateway(int gatewayId) {
    return gateways.get(Ids.getGatewayIndex(gatewayId));
  }

  public List<Gateway> listGateways() {
    return gateways.listValues();
  }

  public boolean hasGatewayCapacity() {
    return gateways.getSize() - 1 < scaleLimit(LedgerLimits.MAXIMUM_GATEWAYS_PER_BANK);
  }

  /**
   * Returns this bank's value of a limit on state that is never released. Each reset grants {@code
   * limit} again, because the stolen admin key can have exhausted it.
   */
  long scaleLimit(int limit) {
    return limit * (1L + resetCount);
  }

  public boolean hasAdminKeyCapacity() {
    return adminKeys.size() < scaleLimit(LedgerLimits.MAXIMUM_ADMIN_KEYS_PER_BANK);
  }

  /** Installs a key that the consortium has decided. It has no undo. */
  void resetAdminKey(AdminKey key) {
    addAdminKey(key);
    resetCount++;
  }

  public void addGateway(GatewayRecord record) {
    Gateway gateway = new Gateway(this, record);
    gateways.put(Ids.getGatewayIndex(gateway.getId()), gateway);
    intervalCount += gateway.getDetachedIntervalCount();
  }

  /** The gateway must have no used sequence number. */
  public void removeGateway(int gatewayId) {
    gateways.put(Ids.getGatewayIndex(gatewayId), null);
  }

  public int getAdminKeyCount() {
    return adminKeys.size();
  }

  public boolean hasUsedAdminKey(PublicKey key) {
    return usedAdminKeys.contains(key);
  }

  public void addAdminKey(AdminKey key) {
    adminKeys.add(key);
    usedAdminKeys.add(key.key());
  }

  public void removeLastAdminKey() {
    usedAdminKeys.remove(adminKeys.removeLast().key());
  }

  public PublicKey getAdminKey() {
    return adminKeys.getLast().key();
  }

  long getAdminKeyHeight() {
    return adminKeys.getLast().height();
  }

  /** Returns the admin key after the block at {@code height}. */
  public PublicKey getAdminKey(long height) {
    return getAdminKey(height, adminKeys.size());
  }

  /** Returns the admin key after the block at {@code height}, among the first {@code keyCount}. */
  public PublicKey getAdminKey(long height, int keyCount) {
    int firstLaterIndex =
        -1
            - Collections.binarySearch(
                adminKeys.subList(0, keyCount),
                new AdminKey(height, getAdminKey()),
                (element, target) -> element.height() <= target.height() ? -1 : 1);
    return adminKeys.get(firstLaterIndex - 1).key();
  }

  /** Returns the live set of this bank's approvals. They outlast the opening of their accounts. */
  public Set<ApproveFundingAccount> getApprovals() {
    return approvals;
  }

  /** Returns the live map of this bank's approvals of decisions, by their encoding. */
  public Map<ByteBuffer, Operation> getDecisionApprovals() {
    return decisionApprovals;
  }

  /** Returns one part of the pending proof of possession, which is stored like an approval. */
  public Operation.@Nullable ProveAdminKey findKeyProofPart(boolean isSecondPart) {
    Map.Entry<ByteBuffer, Operation> next =
        decisionApprovals.ceilingEntry(
            ByteBuffer.wrap(new byte[] {Operation.PROVE_ADMIN_KEY, (byte) (isSecondPart ? 1 : 0)}));
    return next != null
            && next.getValue() instanceof Operation.ProveAdminKey part
            && part.isSecondPart() == isSecondPart
        ? part
        : null;
  }

  public void setKeyProofPart(Operation.ProveAdminKey part, UndoLog undoLog) {
    removeKeyProofPart(part.isSecondPart(), undoLog);
    ByteBuffer key = ByteBuffer.wrap(part.encode());
    decisionApprovals.put(key, part);
    undoLog.addAction(() -> decisionApprovals.remove(key));
  }

  public void removeKeyProofPart(boolean isSecondPart, UndoLog undoLog) {
    Operation part = findKeyProofPart(isSecondPart);
    if (part != null) {
      ByteBuffer key = ByteBuffer.wrap(part.encode());
      decisionApprovals.remove(key);
      undoLog.addAction(() -> decisionApprovals.put(key, part));
    }
  }

  /** Returns the live map of the version of each account's last decided credit limit. */
  public Map<Long, Long> getCreditVersions() {
    return creditVersions;
  }

  public boolean isSuspended() {
    return isSuspended;
  }

  /** Returns the last decision on a suspension at or below {@code height}, or null. */
  public @Nullable Suspension findSuspension(long height) {
    for (int index = suspensions.size() - 1; index >= 0; index--) {
      if (suspensions.get(index).height() <= height) {
        return suspensions.get(index);
      }
    }
    return null;
  }

  public void addSuspension(Suspension suspension, UndoLog undoLog) {
    boolean wasSuspended = isSuspended;
    undoLog.addAction(
        () -> {
          suspensions.removeLast();
          isSuspended = wasSuspended;
        });
    suspensions.add(suspension);
    isSuspended = suspension.isSuspended();
  }

  /** Returns the number of detached intervals of used numbers over all of the bank's gateways. */
  int getIntervalCount() {
    return intervalCount;
  }

  void addToIntervalCount(int difference) {
    intervalCount += difference;
  }

  public BankRecord toRecord() {
    return new BankRecord(
        List.copyOf(adminKeys),
        List.copyOf(approvals),
        listGateways().stream().map(Gateway::toRecord).toList(),
        listControls());
  }

  BankControls listControls() {
    return new BankControls(
        listGateways().stream()
            .filter(
                gateway -> !gateway.getAllowance().getLimits().equals(GatewayLimits.UNRESTRICTED))
            .map(gateway -> gateway.getAllowance().toRecord(gateway.getId()))
            .toList(),
        List.copyOf(suspensions),
        creditVersions.entrySet().stream()
            .map(entry -> new BankControls.CreditVersion(entry.getKey(), entry.getValue()))
            .toList(),
        List.copyOf(decisionApprovals.values()),
        resetCount);
  }
}

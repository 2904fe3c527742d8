package org.zinnia.ledger.state;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.state.BankRecord.AdminKey;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.ApproveFundingAccount;

/** The mutable state of one bank except its accounts. */
public final class Bank {
  private final SparseArray<Gateway> gateways = new SparseArray<>();
  private final List<AdminKey> adminKeys;
  private final Set<PublicKey> usedAdminKeys = new TreeSet<>();
  private final Set<ApproveFundingAccount> approvals;
  private int intervalCount;

  Bank(BankRecord record) {
    adminKeys = new ArrayList<>();
    record.adminKeys().forEach(this::addAdminKey);
    approvals = new LinkedHashSet<>(record.approvals());
    record.gateways().forEach(this::addGateway);
  }

  /** Ignores the bank bits of {@code gatewayId}. */
  public @Nullable Gateway findGateway(int gatewayId) {
    return gateways.get(Ids.getGatewayIndex(gatewayId));
  }

  public List<Gateway> listGateways() {
    return gateways.listValues();
  }

  public boolean hasGatewayCapacity() {
    return gateways.getSize() - 1 < LedgerLimits.MAXIMUM_GATEWAYS_PER_BANK;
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
    int firstLaterIndex =
        -1
            - Collections.binarySearch(
                adminKeys,
                new AdminKey(height, getAdminKey()),
                (element, target) -> element.height() <= target.height() ? -1 : 1);
    return adminKeys.get(firstLaterIndex - 1).key();
  }

  /** Returns the live set of this bank's approvals. They outlast the opening of their accounts. */
  public Set<ApproveFundingAccount> getApprovals() {
    return approvals;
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
        listGateways().stream().map(Gateway::toRecord).toList());
  }
}

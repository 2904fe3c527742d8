package org.zinnia.protocol.committee;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * The seats of one epoch. As a signer rule it requires a quorum. The admin keys, one for each bank
 * with or without a seat, are those in force when the epoch started; they sign its governance
 * documents.
 */
public final class Committee implements SignerRule {
  private final int epoch;
  private final NavigableMap<Integer, ReplicaIdentity> seats;
  private final List<PublicKey> adminKeys;
  private final BankSet banks;

  public Committee(int epoch, Map<Integer, ReplicaIdentity> seats, List<PublicKey> adminKeys) {
    this.epoch = epoch;
    this.seats = Collections.unmodifiableNavigableMap(new TreeMap<>(seats));
    this.adminKeys = List.copyOf(adminKeys);
    banks = BankSet.of(seats.keySet().stream().mapToInt(Integer::intValue).toArray());
  }

  public int getEpoch() {
    return epoch;
  }

  /** Returns the seats by bank id. */
  public NavigableMap<Integer, ReplicaIdentity> getSeats() {
    return seats;
  }

  public List<PublicKey> getAdminKeys() {
    return adminKeys;
  }

  public BankSet getBanks() {
    return banks;
  }

  public int getSize() {
    return seats.size();
  }

  public int getQuorum() {
    return Thresholds.getQuorum(getSize());
  }

  public int getSupermajority() {
    return Thresholds.getSupermajority(getSize());
  }

  /** Returns the seats whose replica key is in {@code keys}. */
  public BankSet findBanks(Set<PublicKey> keys) {
    return banks.filter(bank -> keys.contains(getKeys(bank).getFirst()));
  }

  @Override
  public List<PublicKey> getKeys(int bank) {
    ReplicaIdentity seat = seats.get(bank);
    return seat == null ? List.of() : List.of(seat.replicaKey());
  }

  @Override
  public boolean isSufficient(BankSet signers) {
    return signers.intersect(banks).size() >= getQuorum();
  }

  /**
   * Returns the rule for checkpoints: a supermajority of signatures, with no credit for culprits.
   */
  public SignerRule getCheckpointRule() {
    return new SignerRule() {
      @Override
      public List<PublicKey> getKeys(int bank) {
        return Committee.this.getKeys(bank);
      }

      @Override
      public boolean isSufficient(BankSet signers) {
        return signers.intersect(banks).size() >= getSupermajority();
      }
    };
  }
}

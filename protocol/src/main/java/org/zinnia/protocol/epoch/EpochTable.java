package org.zinnia.protocol.epoch;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;

/**
 * Consecutive verified epochs with an index of their keys. It is append-only and thread-safe, so a
 * history shares it with its prefixes, and one more epoch takes constant time.
 */
final class EpochTable {
  /**
   * @param record the record that began the epoch; null in the first row
   */
  record Row(
      Committee committee,
      List<Member> members,
      BlockHeader startHeader,
      Digest decisionHash,
      Digest recordsHash,
      @Nullable EpochRecord record) {
    static Row ofGenesis(Genesis genesis, Digest chainId) {
      BlockHeader root = BlockHeader.createRoot(chainId, 0, Instance.MAIN);
      return new Row(
          genesis.createCommittee(), genesis.members(), root, Digest.ZERO, chainId, null);
    }

    Row createNext(EpochRecord closing, Committee nextCommittee) {
      Digest nextDecisionHash = closing.blockProof().header().computeId().hash();
      List<Member> newMembers = closing.decision().getBankChanges().newMembers();
      return new Row(
          nextCommittee,
          newMembers.isEmpty()
              ? members
              : Stream.concat(members.stream(), newMembers.stream()).toList(),
          closing.decision().winner(),
          nextDecisionHash,
          Digest.compute(
              Domain.EPOCH_RECORDS.createWriter().write(recordsHash).write(nextDecisionHash)),
          closing);
    }
  }

  private final int firstEpoch;
  private final Map<PublicKey, Integer> replicaKeyEpochs = new ConcurrentHashMap<>();
  private final Map<PublicKey, Integer> adminKeyEpochs = new ConcurrentHashMap<>();
  private volatile Row[] rows = new Row[1];
  private int rowCount;

  EpochTable(Row first) {
    firstEpoch = first.committee.getEpoch();
    addRow(first);
  }

  int getFirstEpoch() {
    return firstEpoch;
  }

  Row getRow(int epoch) {
    return rows[epoch - firstEpoch];
  }

  /** Returns a table that ends with {@code row}: a copy if this one has a row for its epoch. */
  synchronized EpochTable appendRow(Row row) {
    int index = row.committee.getEpoch() - firstEpoch;
    EpochTable result = this;
    if (index < rowCount) {
      result = new EpochTable(rows[0]);
      Arrays.stream(rows, 1, index).forEach(result::addRow);
    }
    result.addRow(row);
    return result;
  }

  /** Returns the first epoch in which a seat has {@code key}, or {@link Integer#MAX_VALUE}. */
  int findReplicaKeyEpoch(PublicKey key) {
    return replicaKeyEpochs.getOrDefault(key, Integer.MAX_VALUE);
  }

  /** Returns the first epoch that has the admin key {@code key}, or {@link Integer#MAX_VALUE}. */
  int findAdminKeyEpoch(PublicKey key) {
    return adminKeyEpochs.getOrDefault(key, Integer.MAX_VALUE);
  }

  private synchronized void addRow(Row row) {
    Row[] target = rowCount < rows.length ? rows : Arrays.copyOf(rows, 2 * rowCount);
    target[rowCount++] = row;
    Committee committee = row.committee;
    Integer epoch = committee.getEpoch();
    committee
        .getSeats()
        .values()
        .forEach(seat -> replicaKeyEpochs.putIfAbsent(seat.replicaKey(), epoch));
    committee.getAdminKeys().forEach(key -> adminKeyEpochs.putIfAbsent(key, epoch));
    rows = target;
  }
}

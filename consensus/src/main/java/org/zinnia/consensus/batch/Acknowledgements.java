package org.zinnia.consensus.batch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.hash.Digest;

/** Which seats have promised to hold each uncommitted batch, and since when a quorum has. */
final class Acknowledgements {
  static final long NOT_DUE = Long.MAX_VALUE;

  /** A seat's oldest acknowledgement is forgotten beyond this. */
  private static final int COUNT_PER_SEAT = 32_768;

  private static final class Tally {
    BankSet holders = BankSet.EMPTY;
    long dueMillis = NOT_DUE;
  }

  private final ReplicaContext context;
  private final Consumer<Digest> onChanged;
  private final Map<Digest, Tally> tallies = new LinkedHashMap<>();
  private final Map<Integer, LinkedHashMap<Digest, Long>> expiriesBySeat = new TreeMap<>();

  /** {@code onChanged} sees each digest whose holders have changed. */
  Acknowledgements(ReplicaContext context, Consumer<Digest> onChanged) {
    this.context = context;
    this.onChanged = onChanged;
  }

  BankSet getHolders(Digest digest) {
    Tally tally = tallies.get(digest);
    return tally == null ? BankSet.EMPTY : tally.holders;
  }

  boolean hasCorrectHolder(Digest digest) {
    return getHolders(digest).size() > Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  long getDueMillis(Digest digest) {
    Tally tally = tallies.get(digest);
    return tally == null ? NOT_DUE : tally.dueMillis;
  }

  Set<Digest> getDigests() {
    return tallies.keySet();
  }

  void addHolder(Digest digest, int bank, long expiryMillis) {
    SequencedMap<Digest, Long> expiries = getExpiries(bank);
    if (expiries.put(digest, expiryMillis) != null) {
      return;
    }
    if (expiries.size() > COUNT_PER_SEAT) {
      removeHolder(expiries.firstEntry().getKey(), bank);
    }
    setHolders(digest, getHolders(digest).add(bank));
  }

  void removeDigest(Digest digest) {
    for (int bank : getHolders(digest).toArray()) {
      getExpiries(bank).remove(digest);
    }
    tallies.remove(digest);
  }

  void removeExpired() {
    long nowMillis = context.getTimeMillis();
    for (int bank : List.copyOf(expiriesBySeat.keySet())) {
      getExpiries(bank).entrySet().stream()
          .filter(entry -> entry.getValue() <= nowMillis)
          .map(Map.Entry::getKey)
          .toList()
          .forEach(digest -> removeHolder(digest, bank));
    }
  }

  void clear() {
    tallies.clear();
    expiriesBySeat.clear();
  }

  private void removeHolder(Digest digest, int bank) {
    getExpiries(bank).remove(digest);
    setHolders(digest, getHolders(digest).subtract(BankSet.of(bank)));
  }

  private void setHolders(Digest digest, BankSet holders) {
    Tally tally = tallies.computeIfAbsent(digest, _ -> new Tally());
    tally.holders = holders;
    tally.dueMillis =
        holders.size() < context.getCommittee().getQuorum()
            ? NOT_DUE
            : Math.min(tally.dueMillis, context.getTimeMillis());
    if (holders.isEmpty()) {
      tallies.remove(digest);
    }
    onChanged.accept(digest);
  }

  private SequencedMap<Digest, Long> getExpiries(int bank) {
    return expiriesBySeat.computeIfAbsent(bank, _ -> new LinkedHashMap<>());
  }
}

package org.zinnia.consensus.batch;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.hash.Digest;

/** Which seats have promised to hold each uncommitted batch, and since when a quorum has. */
final class Acknowledgements {
  static final long NOT_DUE = Long.MAX_VALUE;

  /** A seat's oldest acknowledgement is forgotten beyond this. */
  private static final int COUNT_PER_SEAT = 32_768;

  /** The acknowledgements of one batch. Only the enclosing class changes them. */
  static final class Tally {
    BankSet holders = BankSet.EMPTY;
    long dueMillis = NOT_DUE;

    /** The holders that got the batch from its origin. */
    BankSet recipients = BankSet.EMPTY;

    /** Since when a quorum has had the batch from its origin, or the end of the grace period. */
    long owedMillis = NOT_DUE;
  }

  private static final Tally EMPTY_TALLY = new Tally();

  private final ReplicaContext context;
  private final BiConsumer<Digest, Tally> onChanged;
  private final Map<Digest, Tally> tallies = new LinkedHashMap<>();
  private final Map<Integer, LinkedHashMap<Digest, Long>> expiriesBySeat = new TreeMap<>();

  /** {@code onChanged} sees each digest whose holders have changed. */
  Acknowledgements(ReplicaContext context, BiConsumer<Digest, Tally> onChanged) {
    this.context = context;
    this.onChanged = onChanged;
  }

  Tally getTally(Digest digest) {
    return tallies.getOrDefault(digest, EMPTY_TALLY);
  }

  BankSet getHolders(Digest digest) {
    return getTally(digest).holders;
  }

  boolean hasCorrectHolder(Digest digest) {
    return getHolders(digest).size() > Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  Set<Digest> getDigests() {
    return tallies.keySet();
  }

  void addHolder(Digest digest, int bank, long expiryMillis, boolean isFromOrigin) {
    SequencedMap<Digest, Long> expiries = getExpiries(bank);
    expiries.put(digest, expiryMillis);
    if (expiries.size() > COUNT_PER_SEAT) {
      removeHolder(expiries.firstEntry().getKey(), bank);
    }
    Tally tally = tallies.computeIfAbsent(digest, _ -> new Tally());
    if (!(isFromOrigin ? tally.recipients : tally.holders).contains(bank)) {
      tally.holders = tally.holders.add(bank);
      tally.recipients = isFromOrigin ? tally.recipients.add(bank) : tally.recipients;
      updateTally(digest, tally);
    }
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
    Tally tally = Objects.requireNonNull(tallies.get(digest));
    tally.holders = tally.holders.subtract(BankSet.of(bank));
    tally.recipients = tally.recipients.intersect(tally.holders);
    updateTally(digest, tally);
  }

  private void updateTally(Digest digest, Tally tally) {
    tally.dueMillis = computeQuorumMillis(tally.holders, tally.dueMillis);
    long graceEndMillis =
        tally.dueMillis == NOT_DUE
            ? NOT_DUE
            : tally.dueMillis + context.getTimeouts().getRelayGraceMillis();
    tally.owedMillis =
        Math.min(graceEndMillis, computeQuorumMillis(tally.recipients, tally.owedMillis));
    if (tally.holders.isEmpty()) {
      tallies.remove(digest);
    }
    onChanged.accept(digest, tally);
  }

  private long computeQuorumMillis(BankSet seats, long previousMillis) {
    return seats.size() < context.getCommittee().getQuorum()
        ? NOT_DUE
        : Math.min(previousMillis, context.getTimeMillis());
  }

  private SequencedMap<Digest, Long> getExpiries(int bank) {
    return expiriesBySeat.computeIfAbsent(bank, _ -> new LinkedHashMap<>());
  }
}

package org.zinnia.consensus.batch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** Which seats have promised to hold each uncommitted batch, and since when a quorum has. */
final class Acknowledgements {
  static final long NOT_DUE = Long.MAX_VALUE;

  /** A seat's oldest acknowledgement is forgotten beyond this. */
  private static final int COUNT_PER_SEAT = 32_768;

  /** The acknowledgements of one batch. Other classes change only {@link #pooled}. */
  static final class Tally {
    BankSet holders = BankSet.EMPTY;
    long dueMillis = NOT_DUE;

    /** The holders that got the batch from its origin. */
    BankSet recipients = BankSet.EMPTY;

    /** Since when a quorum has had the batch from its origin, or the end of the grace period. */
    long owedMillis = NOT_DUE;

    final Digest digest;

    /** The pool's cache of its batch with this digest, or null. */
    @Nullable PooledBatch pooled;

    private final List<Promise> promises = new ArrayList<>();

    /** No promise expires before this time. */
    private long expiryMillis = Long.MAX_VALUE;

    private Tally(Digest digest) {
      this.digest = digest;
    }

    private Promise findPromise(int bank) {
      return promises.stream().filter(promise -> promise.bank == bank).findFirst().orElseThrow();
    }
  }

  private static final class Promise {
    final Tally tally;
    final int bank;
    long expiryMillis;
    @Nullable Promise older;
    @Nullable Promise newer;

    Promise(Tally tally, int bank) {
      this.tally = tally;
      this.bank = bank;
    }
  }

  /** One seat's promises in a linked list, from which a commit removes one without a lookup. */
  private static final class SeatPromises {
    @Nullable Promise oldest;
    @Nullable Promise newest;
    int count;

    void addPromise(Promise promise) {
      promise.older = newest;
      if (newest == null) {
        oldest = promise;
      } else {
        newest.newer = promise;
      }
      newest = promise;
      count++;
    }

    void removePromise(Promise promise) {
      if (promise.older == null) {
        oldest = promise.newer;
      } else {
        promise.older.newer = promise.newer;
      }
      if (promise.newer == null) {
        newest = promise.older;
      } else {
        promise.newer.older = promise.older;
      }
      count--;
    }
  }

  private static final Tally EMPTY_TALLY = new Tally(Digest.ZERO);

  private final ReplicaContext context;
  private final Consumer<Tally> onChanged;
  private final Map<Digest, Tally> tallies = new LinkedHashMap<>();
  private final SeatPromises[] seats = new SeatPromises[Ids.MAXIMUM_BANK_COUNT];

  /** {@code onChanged} sees each tally whose holders have changed. */
  Acknowledgements(ReplicaContext context, Consumer<Tally> onChanged) {
    this.context = context;
    this.onChanged = onChanged;
    Arrays.setAll(seats, _ -> new SeatPromises());
  }

  Tally getTally(Digest digest) {
    return tallies.getOrDefault(digest, EMPTY_TALLY);
  }

  BankSet getHolders(Digest digest) {
    return getTally(digest).holders;
  }

  boolean hasCorrectHolder(Digest digest) {
    return hasCorrectHolder(getTally(digest));
  }

  boolean hasCorrectHolder(Tally tally) {
    return tally.holders.size() > Thresholds.getFaultBound(context.getCommittee().getSize());
  }

  Collection<Tally> getTallies() {
    return tallies.values();
  }

  @Nullable Tally findTally(Digest digest) {
    return tallies.get(digest);
  }

  /** The caller must add a holder to the result. */
  Tally openTally(Digest digest) {
    return tallies.computeIfAbsent(digest, Tally::new);
  }

  void addHolder(Tally tally, int bank, long expiryMillis, boolean isFromOrigin) {
    Promise promise =
        tally.holders.contains(bank) ? tally.findPromise(bank) : new Promise(tally, bank);
    promise.expiryMillis = expiryMillis;
    tally.expiryMillis = Math.min(tally.expiryMillis, expiryMillis);
    if (!tally.holders.contains(bank)) {
      tally.promises.add(promise);
      seats[bank].addPromise(promise);
    }
    if (!(isFromOrigin ? tally.recipients : tally.holders).contains(bank)) {
      tally.holders = tally.holders.add(bank);
      tally.recipients = isFromOrigin ? tally.recipients.add(bank) : tally.recipients;
      updateTally(tally);
    }
    if (seats[bank].count > COUNT_PER_SEAT) {
      removePromise(Objects.requireNonNull(seats[bank].oldest));
    }
  }

  void removeDigest(Digest digest) {
    Tally tally = tallies.remove(digest);
    if (tally != null) {
      tally.promises.forEach(promise -> seats[promise.bank].removePromise(promise));
    }
  }

  void removeExpired() {
    long nowMillis = context.getTimeMillis();
    for (Tally tally :
        tallies.values().stream().filter(each -> each.expiryMillis <= nowMillis).toList()) {
      tally.expiryMillis = Long.MAX_VALUE;
      for (Promise promise : List.copyOf(tally.promises)) {
        if (promise.expiryMillis <= nowMillis) {
          removePromise(promise);
        } else {
          tally.expiryMillis = Math.min(tally.expiryMillis, promise.expiryMillis);
        }
      }
    }
  }

  void clear() {
    tallies.clear();
    Arrays.setAll(seats, _ -> new SeatPromises());
  }

  private void removePromise(Promise promise) {
    Tally tally = promise.tally;
    seats[promise.bank].removePromise(promise);
    tally.promises.remove(promise);
    tally.holders = tally.holders.subtract(BankSet.of(promise.bank));
    tally.recipients = tally.recipients.intersect(tally.holders);
    updateTally(tally);
  }

  private void updateTally(Tally tally) {
    int quorum = context.getCommittee().getQuorum();
    if (tally.holders.size() < quorum) {
      tally.dueMillis = NOT_DUE;
      tally.owedMillis = NOT_DUE;
    } else {
      long nowMillis = context.getTimeMillis();
      tally.dueMillis = Math.min(tally.dueMillis, nowMillis);
      tally.owedMillis =
          Math.min(
              tally.dueMillis + context.getTimeouts().getRelayGraceMillis(),
              tally.recipients.size() < quorum ? NOT_DUE : Math.min(tally.owedMillis, nowMillis));
    }
    if (tally.holders.isEmpty()) {
      tallies.remove(tally.digest);
    }
    onChanged.accept(tally);
  }
}

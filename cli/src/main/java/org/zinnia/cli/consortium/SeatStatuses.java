package org.zinnia.cli.consortium;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;

/** What the seats of the current epoch say about themselves. Each answer is one replica's claim. */
public final class SeatStatuses {
  private static final Set<Wire.ReplicaState> CLOSING_STATES =
      Set.of(
          Wire.ReplicaState.REPLICA_STATE_CONFLICT,
          Wire.ReplicaState.REPLICA_STATE_RECOVERING,
          Wire.ReplicaState.REPLICA_STATE_RECONFIGURING);

  private final Function<Map<Integer, ReplicaIdentity>, Map<Integer, Wire.GetStatusResponse>>
      collectStatuses;
  private final Committee committee;
  private final Map<Integer, Wire.GetStatusResponse> statuses = new TreeMap<>();
  private final BankSet provenSeats;
  private final long requiredHeight;

  /** Asks every seat of the newest epoch of {@code runtime}. */
  public static SeatStatuses surveySeats(ClientRuntime runtime) {
    Set<PublicKey> provenKeys = Proof.collectKeys(new QueryClient(runtime, null).listProofs());
    Committee committee = runtime.getHistory().getCommittee();
    return new SeatStatuses(
        committee, committee.findBanks(provenKeys), new GovernanceClient(runtime)::collectStatuses);
  }

  SeatStatuses(
      Committee committee,
      BankSet provenSeats,
      Function<Map<Integer, ReplicaIdentity>, Map<Integer, Wire.GetStatusResponse>>
          collectStatuses) {
    this.committee = committee;
    this.provenSeats = provenSeats;
    this.collectStatuses = collectStatuses;
    refreshStatuses();
    // In an epoch change the seats can be on different branches.
    requiredHeight = isFrozen() ? getCheckpointHeight() : computeMedian(SeatStatuses::getHeight);
  }

  /**
   * Asks again, and keeps the required height, so that a replica that follows the log reaches it.
   */
  void refreshStatuses() {
    statuses.clear();
    statuses.putAll(collectCurrentStatuses(committee.getSeats()));
    Arrays.stream(provenSeats.toArray()).forEach(statuses::remove);
  }

  /** Returns the height that a replica needs to count as caught up. */
  long getRequiredHeight() {
    return requiredHeight;
  }

  public int getEpoch() {
    return committee.getEpoch();
  }

  public long getCheckpointHeight() {
    return computeMedian(Wire.GetStatusResponse::getCheckpointHeight);
  }

  /** A minority of the answers cannot move the median outside the honest ones. */
  private long computeMedian(ToLongFunction<Wire.GetStatusResponse> getValue) {
    long[] heights = statuses.values().stream().mapToLong(getValue).sorted().toArray();
    return heights.length == 0 ? 0 : heights[heights.length / 2];
  }

  /** Returns whether most answers say that writes have stopped for an epoch change. */
  public boolean isFrozen() {
    return isMajorityClaim(status -> CLOSING_STATES.contains(status.getView().getState()));
  }

  /** Returns the seats that answer, would sign, and are connected to most of the others. */
  public BankSet getAvailableSeats() {
    return findAvailableSeats(statuses);
  }

  private BankSet findAvailableSeats(Map<Integer, Wire.GetStatusResponse> answers) {
    return committee
        .getBanks()
        .filter(
            bank ->
                answers.containsKey(bank)
                    && answers.get(bank).getCanCloseEpoch()
                    && isCaughtUp(answers.get(bank))
                    && !isMajorityClaim(status -> status.getUnreachableBanksList().contains(bank)));
  }

  /** Returns why {@code change} would stop writes, now or in the next epoch, or null. */
  public @Nullable String findUnmetPrecondition(CommitteeChange change) {
    if (!provenSeats.isEmpty() && !change.seats().stream().allMatch(SeatChange::hasFreshOccupant)) {
      return "banks %s are proven faulty, so the epoch would close without this change, whose seats are not all fresh"
          .formatted(provenSeats);
    }
    Map<Integer, ReplicaIdentity> occupants = new TreeMap<>();
    for (SeatChange seat : change.seats()) {
      if (seat.occupant() != null) {
        occupants.put(seat.bank(), seat.occupant().identity());
      }
    }
    Map<Integer, Wire.GetStatusResponse> answers = collectCurrentStatuses(occupants);
    // A machine that only moves its gateway port answers at either the old or the new address.
    Map<Integer, Wire.GetStatusResponse> seatStatuses = new TreeMap<>(statuses);
    occupants.forEach(
        (bank, occupant) -> {
          ReplicaIdentity seat = committee.getSeats().get(bank);
          if (seat == null || !seat.transportKey().equals(occupant.transportKey())) {
            return;
          }
          Wire.GetStatusResponse status =
              seat.peerAddress().equals(occupant.peerAddress())
                  ? answers.getOrDefault(bank, statuses.get(bank))
                  : answers.get(bank);
          if (status != null) {
            answers.put(bank, status);
            seatStatuses.put(bank, status);
          }
        });
    BankSet changed = BankSet.of(occupants.keySet().stream().mapToInt(Integer::intValue).toArray());
    BankSet silent = changed.filter(bank -> !answers.containsKey(bank));
    if (!silent.isEmpty()) {
      return "the new replicas of banks %s do not answer for epoch %d at their gateway addresses"
          .formatted(silent, getEpoch());
    }
    BankSet lagging =
        changed.filter(bank -> !isCaughtUp(Objects.requireNonNull(answers.get(bank))));
    if (!lagging.isEmpty()) {
      return "the new replicas of banks %s are below height %d".formatted(lagging, requiredHeight);
    }
    // A continued seat keeps its signer state, so it signs only if its present replica would.
    BankSet fresh = change.findFreshSeats(committee).union(changed.subtract(committee.getBanks()));
    BankSet available =
        findAvailableSeats(seatStatuses)
            .union(
                fresh.filter(bank -> Objects.requireNonNull(answers.get(bank)).getCanCloseEpoch()));
    BankSet counted = available.union(provenSeats).intersect(committee.getBanks());
    String closingObstacle = isFrozen() ? null : findClosingObstacle(counted, fresh);
    if (closingObstacle != null) {
      return closingObstacle;
    }
    // Writes have stopped already, and only a retired seat can make the next committee weaker.
    if (isFrozen() && change.seats().stream().allMatch(seat -> seat.occupant() != null)) {
      return null;
    }
    Committee next = new Committee(getEpoch() + 1, change.applyTo(committee), List.of());
    int nextSize = next.getBanks().subtract(provenSeats.subtract(changed)).size();
    int availableCount = available.intersect(next.getBanks()).size();
    return availableCount >= Thresholds.getQuorum(nextSize)
        ? null
        : "%d seats of the next committee are available, but it needs %d to commit"
            .formatted(availableCount, Thresholds.getQuorum(nextSize));
  }

  private @Nullable String findClosingObstacle(BankSet counted, BankSet freshSeats) {
    return counted.size() < committee.getSupermajority()
        ? "%d seats are available or proven faulty, but closing the epoch needs %d; banks %s are unavailable"
            .formatted(
                counted.size(),
                committee.getSupermajority(),
                committee.getBanks().subtract(counted))
        : describeBrokenLinks(counted, freshSeats, committee.getSupermajority());
  }

  /** Returns why {@code waiver} would not finish an epoch change now, or null. */
  public @Nullable String findUnmetPrecondition(Waiver waiver) {
    // A fresh seat's machine has an address that the committee lacks, but its peers reach it.
    BankSet missing =
        waiver
            .seats()
            .subtract(getAvailableSeats())
            .filter(
                bank ->
                    statuses.containsKey(bank)
                        || provenSeats.contains(bank)
                        || !isMajorityClaim(
                            status -> !status.getUnreachableBanksList().contains(bank)));
    if (!isFrozen()) {
      return "epoch %d is not being closed, so there is nothing to waive".formatted(getEpoch());
    }
    return missing.isEmpty()
        ? describeBrokenLinks(
            waiver.seats(),
            waiver.seats().filter(bank -> !statuses.containsKey(bank)),
            waiver.seats().size())
        : "every seat of a waiver must sign, but banks %s are unavailable".formatted(missing);
  }

  /**
   * Returns null if {@code requiredCount} of {@code seats} each reach that many of them, as the
   * signers of an epoch change must. A claim about a fresh seat can be about its old machine, and a
   * proven seat need not sign.
   */
  private @Nullable String describeBrokenLinks(
      BankSet seats, BankSet freshSeats, int requiredCount) {
    BankSet linkedSeats = seats.subtract(freshSeats).subtract(provenSeats);
    Map<Integer, BankSet> unreachable = new TreeMap<>();
    statuses.forEach(
        (bank, status) -> {
          BankSet peers =
              linkedSeats.filter(peer -> status.getUnreachableBanksList().contains(peer));
          if (linkedSeats.contains(bank) && !peers.isEmpty()) {
            unreachable.put(bank, peers);
          }
        });
    for (BankSet connected = seats; connected.size() >= requiredCount; ) {
      BankSet previous = connected;
      connected =
          previous.filter(
              bank ->
                  previous.subtract(unreachable.getOrDefault(bank, BankSet.EMPTY)).size()
                      >= requiredCount);
      if (connected.equals(previous)) {
        return null;
      }
    }
    return "closing the epoch needs %d seats that reach each other; the unreachable peers by bank: %s"
        .formatted(requiredCount, unreachable);
  }

  private Map<Integer, Wire.GetStatusResponse> collectCurrentStatuses(
      Map<Integer, ReplicaIdentity> replicas) {
    Map<Integer, Wire.GetStatusResponse> answers = new TreeMap<>(collectStatuses.apply(replicas));
    answers
        .values()
        .removeIf(status -> status.getView().getEpoch() != getEpoch() || !hasValidTip(status));
    return answers;
  }

  private boolean isCaughtUp(Wire.GetStatusResponse status) {
    return getHeight(status) >= requiredHeight;
  }

  private static long getHeight(Wire.GetStatusResponse status) {
    return WireCodec.decodeValue(status.getCommittedTip(), BlockId::read).height();
  }

  private static boolean hasValidTip(Wire.GetStatusResponse status) {
    try {
      return getHeight(status) >= 0;
    } catch (InvalidDataException _) {
      return false;
    }
  }

  private boolean isMajorityClaim(Predicate<Wire.GetStatusResponse> claim) {
    return 2 * statuses.values().stream().filter(claim).count() > statuses.size();
  }
}

package org.zinnia.cli.consortium;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GovernanceClient;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockId;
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

  private final GovernanceClient client;
  private final Committee committee;
  private final Map<Integer, Wire.GetStatusResponse> statuses;
  private final BankSet provenSeats;

  /** Asks every seat of the newest epoch of {@code runtime}. */
  public SeatStatuses(ClientRuntime runtime) {
    Set<PublicKey> provenKeys = Proof.collectKeys(new QueryClient(runtime, null).listProofs());
    client = new GovernanceClient(runtime);
    committee = runtime.getHistory().getCommittee();
    provenSeats = committee.findBanks(provenKeys);
    statuses = collectCurrentStatuses(committee.getSeats());
    Arrays.stream(provenSeats.toArray()).forEach(statuses::remove);
  }

  public int getEpoch() {
    return committee.getEpoch();
  }

  /** Returns the median, which a minority of the answers cannot move outside the honest ones. */
  public long getCheckpointHeight() {
    long[] heights =
        statuses.values().stream()
            .mapToLong(Wire.GetStatusResponse::getCheckpointHeight)
            .sorted()
            .toArray();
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

  private static boolean isSameMachine(@Nullable ReplicaIdentity seat, ReplicaIdentity occupant) {
    return seat != null
        && seat.transportKey().equals(occupant.transportKey())
        && seat.peerAddress().equals(occupant.peerAddress());
  }

  private BankSet findAvailableSeats(Map<Integer, Wire.GetStatusResponse> answers) {
    return committee
        .getBanks()
        .filter(
            bank ->
                answers.containsKey(bank)
                    && canSign(answers.get(bank))
                    && !isMajorityClaim(status -> status.getUnreachableBanksList().contains(bank)));
  }

  /** Returns why {@code change} would stop writes without finishing, or null. */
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
          Wire.GetStatusResponse status = answers.getOrDefault(bank, statuses.get(bank));
          if (status != null && isSameMachine(committee.getSeats().get(bank), occupant)) {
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
      return "the new replicas of banks %s are below height %d"
          .formatted(lagging, getCheckpointHeight());
    }
    // A continued seat keeps its signer state, so it signs only if its present replica would.
    BankSet fresh = change.findFreshSeats(committee);
    BankSet available =
        findAvailableSeats(seatStatuses).union(fresh).union(changed.subtract(committee.getBanks()));
    BankSet counted = available.union(provenSeats).intersect(committee.getBanks());
    if (counted.size() < committee.getSupermajority()) {
      return "%d seats are available or proven faulty, but closing the epoch needs %d; banks %s are unavailable"
          .formatted(
              counted.size(), committee.getSupermajority(), committee.getBanks().subtract(counted));
    }
    Committee next = new Committee(getEpoch() + 1, change.applyTo(committee), List.of());
    int nextSize = next.getBanks().subtract(provenSeats.subtract(changed)).size();
    int availableCount = available.intersect(next.getBanks()).size();
    return availableCount >= Thresholds.getQuorum(nextSize)
        ? null
        : "%d seats of the next committee are available, but it needs %d to commit"
            .formatted(availableCount, Thresholds.getQuorum(nextSize));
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
        ? null
        : "every seat of a waiver must sign, but banks %s are unavailable".formatted(missing);
  }

  private Map<Integer, Wire.GetStatusResponse> collectCurrentStatuses(
      Map<Integer, ReplicaIdentity> replicas) {
    Map<Integer, Wire.GetStatusResponse> answers = new TreeMap<>(client.collectStatuses(replicas));
    answers.values().removeIf(status -> status.getView().getEpoch() != getEpoch());
    return answers;
  }

  private boolean isCaughtUp(Wire.GetStatusResponse status) {
    return WireCodec.decodeValue(status.getCommittedTip(), BlockId::read).height()
        >= getCheckpointHeight();
  }

  /**
   * A replica that restarted without a quorum is SYNCING, and signs once the new seats answer it.
   */
  private static boolean canSign(Wire.GetStatusResponse status) {
    return status.getSigning()
        || status.getView().getState() == Wire.ReplicaState.REPLICA_STATE_SYNCING;
  }

  private boolean isMajorityClaim(Predicate<Wire.GetStatusResponse> claim) {
    return 2 * statuses.values().stream().filter(claim).count() > statuses.size();
  }
}

package org.zinnia.simulator;

import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** The banks' operators: they sign governance documents with every admin key and submit them. */
public final class GovernanceDriver {
  private static final long RESUBMISSION_MILLIS = 2_000;

  private final Cluster cluster;
  private int changeCount;
  private int keyCount;
  private int lastWaiverEpoch = -1;
  private boolean changesBanks;

  /** The fresh seats of a change of epoch 0 that conflicts with the planned ones. */
  private @Nullable BankSet rivalFreshSeats;

  GovernanceDriver(Cluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Restarts {@code host} with an additional key, and returns the change that gives that key the
   * seat.
   */
  public SeatChange rekeyReplica(Host host, int epoch) {
    SigningKey key = createKey();
    host.crashReplica();
    host.setReplicaKeys(Stream.concat(host.getReplicaKeys().stream(), Stream.of(key)).toList());
    host.startReplica();
    return createSeatChange(host, key, false, epoch);
  }

  /**
   * Starts an honest observer with new keys and an empty disk, and returns the change that seats
   * it.
   */
  public SeatChange addCleanMachine(int bank, int epoch) {
    SigningKey key = createKey();
    Host host =
        cluster.addHost(
            bank,
            createKey().getPublicKey(),
            List.of(key),
            new MemoryDisk(SignerState.createInitial().encode()));
    host.startReplica();
    return createSeatChange(host, key, true, epoch);
  }

  /** Returns a change with a higher number than all before it. */
  public CommitteeChange signChange(int epoch, List<SeatChange> seats) {
    return signChange(epoch, seats, changesBanks ? generateBankChanges(epoch) : null);
  }

  /** Returns a change with a higher number than all before it. */
  public CommitteeChange signChange(
      int epoch, List<SeatChange> seats, @Nullable BankChanges banks) {
    int number = changeCount++;
    byte[] message =
        new CommitteeChange(epoch, number, seats, banks, List.of())
            .createSignedBytes(cluster.getGenesisHistory().getChainId());
    return new CommitteeChange(epoch, number, seats, banks, signAsAllBanks(epoch, message));
  }

  /** From now on each change adds a bank, resets an admin key, or does both. */
  void enableBankChanges() {
    changesBanks = true;
  }

  public void submitChange(int epoch, List<SeatChange> seats) {
    submitChange(signChange(epoch, seats));
  }

  public void submitChange(CommitteeChange change) {
    cluster
        .getTrace()
        .recordEvent(
            "script",
            "change of epoch "
                + change.epoch()
                + " for seats "
                + change.seats().stream().map(SeatChange::bank).toList());
    submitUntilClosed(change.epoch(), replica -> submitChangeTo(replica, change));
  }

  /** A replica that holds only the change with these seats must refuse the planned ones. */
  void setRivalFreshSeats(BankSet seats) {
    rivalFreshSeats = seats;
  }

  private void submitChangeTo(Replica replica, CommitteeChange change) {
    try {
      replica.submitCommitteeChange(change);
    } catch (InvalidDataException refusal) {
      String reason = String.valueOf(refusal.getMessage());
      if (change.epoch() > 0
          || rivalFreshSeats == null
          || !reason.endsWith("other changes have the fresh seats " + rivalFreshSeats)) {
        throw refusal;
      }
      cluster.getTrace().recordEvent("script", "refused a change: " + reason);
    }
  }

  /** Returns the highest epoch for which a waiver was submitted, or -1. */
  int getLastWaiverEpoch() {
    return lastWaiverEpoch;
  }

  public void submitWaiver(int epoch, BankSet seats) {
    lastWaiverEpoch = Math.max(lastWaiverEpoch, epoch);
    byte[] message =
        new Waiver(epoch, seats, List.of())
            .createSignedBytes(cluster.getGenesisHistory().getChainId());
    Waiver waiver = new Waiver(epoch, seats, signAsAllBanks(epoch, message));
    cluster.getTrace().recordEvent("script", "waiver of epoch " + epoch + " for seats " + seats);
    submitUntilClosed(epoch, replica -> replica.submitWaiver(waiver));
  }

  /** A replica can crash before it has stored or forwarded a document. */
  private void submitUntilClosed(int epoch, Consumer<Replica> submission) {
    List<Host> hosts =
        cluster.getHonestHosts().stream()
            .filter(host -> host.isResponsive() && host.getReplica().getStatus().epoch() == epoch)
            .toList();
    if (!hosts.isEmpty()) {
      RandomChoices.selectElement(cluster.getRandom(), hosts).callReplica(submission);
    }
    if (cluster.getNewestHistory().getEpoch() <= epoch) {
      cluster
          .getScheduler()
          .scheduleAfter(RESUBMISSION_MILLIS, () -> submitUntilClosed(epoch, submission));
    }
  }

  private BankChanges generateBankChanges(int epoch) {
    EpochHistory history = cluster.getNewestHistory().getPrefix(epoch);
    ReplicaIdentity seat = history.getCommittee().getSeats().get(AdminTraffic.BANK);
    if (seat != null) {
      submitUnconsentedReset(epoch);
    }
    BankChanges.KeyReset reset =
        BankChanges.KeyReset.create(
            history,
            AdminTraffic.BANK,
            createKey().getPublicKey(),
            seat == null ? null : FakeSignatures.toSigningKey(seat.replicaKey()));
    Member member =
        new Member(
            "New bank " + keyCount,
            "",
            createKey().getPublicKey(),
            history.getMembers().getFirst().replica());
    int choice = cluster.getRandom().nextInt(3);
    return new BankChanges(
        choice == 0 ? List.of() : List.of(member), choice == 1 ? List.of() : List.of(reset));
  }

  /** An admin quorum tries to take a seated bank's admin key, with the highest number of all. */
  private void submitUnconsentedReset(int epoch) {
    BankChanges banks =
        new BankChanges(
            List.of(),
            List.of(new BankChanges.KeyReset(AdminTraffic.BANK, createKey().getPublicKey(), null)));
    byte[] message =
        new CommitteeChange(epoch, Integer.MAX_VALUE, List.of(), banks, List.of())
            .createSignedBytes(cluster.getGenesisHistory().getChainId());
    CommitteeChange change =
        new CommitteeChange(
            epoch, Integer.MAX_VALUE, List.of(), banks, signAsAllBanks(epoch, message));
    for (Host host : cluster.getHonestHosts()) {
      try {
        if (host.isResponsive()) {
          host.callReplica(replica -> replica.submitCommitteeChange(change));
        }
      } catch (InvalidDataException _) {
        // Invariant.RESET_TAKES_NO_SEAT reports an acceptance.
      }
    }
  }

  private SeatChange createSeatChange(Host host, SigningKey key, boolean isFresh, int epoch) {
    EpochHistory history = cluster.getGenesisHistory();
    BlockId checkpoint = history.getStartHeader(0).computeId();
    Signature readiness =
        key.sign(
            SeatChange.Occupant.createReadinessBytes(
                history.getChainId(), epoch, host.getBank(), checkpoint));
    ReplicaIdentity previous = history.getGenesis().members().get(host.getBank()).replica();
    ReplicaIdentity identity =
        new ReplicaIdentity(
            key.getPublicKey(),
            host.getTransportKey(),
            previous.peerAddress(),
            previous.gatewayAddress());
    return new SeatChange(
        host.getBank(), new SeatChange.Occupant(identity, isFresh, checkpoint, readiness));
  }

  private List<AdminSignature> signAsAllBanks(int epoch, byte[] message) {
    List<PublicKey> adminKeys = cluster.getNewestHistory().getCommittee(epoch).getAdminKeys();
    return IntStream.range(0, adminKeys.size())
        .mapToObj(
            bank ->
                new AdminSignature(
                    bank, FakeSignatures.toSigningKey(adminKeys.get(bank)).sign(message)))
        .toList();
  }

  private SigningKey createKey() {
    return FakeSignatures.createKey("replacement " + keyCount++);
  }
}

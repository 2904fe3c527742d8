package org.zinnia.simulator.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedConsortium;

/** The steps that banks take outside the log: new machines, signed documents and admin entries. */
final class GovernanceSteps {
  static final long TIMEOUT_MILLIS = 60_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final Digest chainId;
  private int keyCount;

  GovernanceSteps(Simulation simulation) {
    this.simulation = simulation;
    cluster = simulation.getCluster();
    chainId = cluster.getGenesisHistory().getChainId();
  }

  static BankSet createRange(int first, int end) {
    return BankSet.of(IntStream.range(first, end).toArray());
  }

  static SigningKey getGenesisAdminKey(int bank) {
    return SimulatedConsortium.getGatewayKey(Ids.createAdminId(bank));
  }

  SigningKey createKey() {
    return FakeSignatures.createKey("new key " + keyCount++);
  }

  /** Starts a clean machine with new keys for each of {@code banks}. */
  List<Host> startObservers(BankSet banks) {
    List<Host> observers = new ArrayList<>();
    for (int bank : banks.toArray()) {
      var disk = new MemoryDisk(SignerState.createInitial().encode());
      observers.add(cluster.addHost(bank, createKey().getPublicKey(), List.of(createKey()), disk));
    }
    observers.forEach(Host::startReplica);
    return observers;
  }

  /** Restarts {@code host} with a second replica key. */
  void addReplicaKey(Host host) {
    host.crashReplica();
    host.setReplicaKeys(List.of(host.getReplicaKeys().getLast(), createKey()));
    host.startReplica();
  }

  /** Runs until {@code hosts} have the epoch and the checkpoint that {@code reference} has now. */
  void runUntilCaughtUp(List<Host> hosts, Host reference) {
    ReplicaStatus target = reference.getReplica().getStatus();
    simulation.runUntil(
        () ->
            hosts.stream()
                .map(host -> host.getReplica().getStatus())
                .allMatch(
                    status ->
                        status.epoch() == target.epoch()
                            && status.checkpointHeight() >= target.checkpointHeight()),
        TIMEOUT_MILLIS);
  }

  /** Returns the seat of the newest key of each host, with its readiness statement. */
  List<SeatChange> createSeats(List<Host> hosts, boolean isFresh) {
    return hosts.stream().map(host -> createSeat(host, isFresh)).toList();
  }

  CommitteeChange signChange(int epoch, int number, List<SeatChange> seats, BankSet signers) {
    return signChange(epoch, number, seats, signers, GovernanceSteps::getGenesisAdminKey);
  }

  CommitteeChange signChange(
      int epoch,
      int number,
      List<SeatChange> seats,
      BankSet signers,
      IntFunction<SigningKey> keys) {
    byte[] message =
        new CommitteeChange(epoch, number, seats, List.of()).createSignedBytes(chainId);
    return new CommitteeChange(epoch, number, seats, signMessage(message, signers, keys));
  }

  /** Returns change 0 of epoch 0, which only adds a member. */
  CommitteeChange signNewMember(String name) {
    var replica = simulation.getCluster().getGenesisHistory().getMembers().getFirst().replica();
    var banks =
        new BankChanges(
            List.of(new Member(name, "", createKey().getPublicKey(), replica)), List.of());
    byte[] message =
        new CommitteeChange(0, 0, List.of(), banks, List.of()).createSignedBytes(chainId);
    return new CommitteeChange(
        0,
        0,
        List.of(),
        banks,
        signMessage(message, getAllBanks(), GovernanceSteps::getGenesisAdminKey));
  }

  /** Signs with every bank's key, submits to {@code host}, and returns the change. */
  CommitteeChange submitChange(Host host, int number, List<SeatChange> seats) {
    CommitteeChange change =
        signChange(host.getReplica().getStatus().epoch(), number, seats, getAllBanks());
    host.callReplica(replica -> replica.submitCommitteeChange(change));
    return change;
  }

  Waiver signWaiver(int epoch, BankSet seats) {
    byte[] message = new Waiver(epoch, seats, List.of()).createSignedBytes(chainId);
    return new Waiver(
        epoch, seats, signMessage(message, getAllBanks(), GovernanceSteps::getGenesisAdminKey));
  }

  /** Commits the first admin entries of {@code bank}, which replace its genesis admin key. */
  void rotateAdminKey(int bank, PublicKey newKey) {
    int adminId = Ids.createAdminId(bank);
    var rotation = KeyPossession.createRotation(chainId, bank, FakeSignatures.toSigningKey(newKey));
    Host host = simulation.getHost(bank);
    int epoch = simulation.getStatus(bank).epoch();
    host.callReplica(
        replica -> {
          Batch batch =
              Batch.of(
                  epoch,
                  bank,
                  IntStream.range(0, rotation.size())
                      .mapToObj(
                          sequence -> new EntryContent(adminId, sequence, rotation.get(sequence)))
                      .map(
                          content ->
                              Group.sign(
                                  chainId, epoch, Horizon.ZERO, content, getGenesisAdminKey(bank)))
                      .toList());
          replica.getGatewayKeys().checkSignatures(batch);
          assertThat(replica.submitBatch(batch)).isTrue();
        });
    simulation.runUntil(
        () -> host.createReader().findReceipt(adminId, KeyPossession.PART_COUNT) != null,
        TIMEOUT_MILLIS);
  }

  /**
   * Runs until {@code hosts} sign and accept writes in {@code epoch}, and returns the simulated
   * duration.
   */
  long runUntilSigning(List<Host> hosts, int epoch) {
    long startMillis = simulation.getTimeMillis();
    simulation.runUntil(
        () ->
            hosts.stream()
                    .allMatch(host -> host.getReplica().getHead().history().getEpoch() == epoch)
                && hosts.stream()
                    .map(host -> host.getReplica().getStatus())
                    .allMatch(status -> status.isWritable() && status.isSigning()),
        TIMEOUT_MILLIS);
    return simulation.getTimeMillis() - startMillis;
  }

  BankSet getAllBanks() {
    return createRange(0, cluster.getOptions().replicaCount());
  }

  private SeatChange createSeat(Host host, boolean isFresh) {
    ChainHead head = host.getReplica().getHead();
    int epoch = head.history().getEpoch();
    BlockId checkpoint =
        head.checkpoint() == null
            ? head.history().getStartHeader(0).computeId()
            : head.checkpoint().checkpoint().getBlockId();
    SigningKey key = host.getReplicaKeys().getLast();
    var identity =
        new ReplicaIdentity(
            key.getPublicKey(), host.getTransportKey(), host + ".invalid:1", host + ".invalid:2");
    Signature readiness =
        key.sign(
            SeatChange.Occupant.createReadinessBytes(chainId, epoch, host.getBank(), checkpoint));
    return new SeatChange(
        host.getBank(), new SeatChange.Occupant(identity, isFresh, checkpoint, readiness));
  }

  private static List<AdminSignature> signMessage(
      byte[] message, BankSet signers, IntFunction<SigningKey> keys) {
    return Arrays.stream(signers.toArray())
        .mapToObj(bank -> new AdminSignature(bank, keys.apply(bank).sign(message)))
        .toList();
  }
}

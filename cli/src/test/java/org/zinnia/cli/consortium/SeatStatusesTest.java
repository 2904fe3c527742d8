package org.zinnia.cli.consortium;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.hash.Digest;

class SeatStatusesTest {
  private final Map<ReplicaIdentity, Wire.GetStatusResponse.Builder> machines = new HashMap<>();
  private final TreeMap<Integer, ReplicaIdentity> seats = new TreeMap<>();

  SeatStatusesTest() {
    IntStream.range(0, 4)
        .forEach(
            bank -> seats.put(bank, addMachine("old" + bank, createKey("transport" + bank), 900)));
  }

  @Test
  void refusesAChangeAcrossABrokenLink() {
    assertThat(findUnmetPrecondition()).isNull();
    machines.get(seats.get(2)).addUnreachableBanks(3);
    machines.get(seats.get(3)).addUnreachableBanks(2);

    assertThat(findUnmetPrecondition()).contains("reach each other", "2=[3]");
  }

  @Test
  void refusesAMachineThatHasOnlyTheLastCheckpoint() {
    assertThat(
            findUnmetPrecondition(createSeat(addMachine("new", createKey("transport"), 20), true)))
        .contains("below height 900");
  }

  @Test
  void refusesAFreshMachineWithoutSignerState() {
    machines.remove(seats.get(3));
    ReplicaIdentity machine = addMachine("new", createKey("transport"), 900);
    assertThat(findUnmetPrecondition(createSeat(machine, true))).isNull();
    machines.get(machine).setCanCloseEpoch(false);

    assertThat(findUnmetPrecondition(createSeat(machine, true))).contains("[3] are unavailable");
  }

  @Test
  void acceptsAContinuedSeatThatHasMoved() {
    machines.remove(seats.get(3));

    assertThat(
            findUnmetPrecondition(
                createSeat(addMachine("new", seats.get(3).transportKey(), 900), false)))
        .isNull();
  }

  @Test
  void checksTheNewMachinesAndTheNextCommitteeDuringAnEpochChange() {
    machines.remove(seats.get(2));
    machines
        .values()
        .forEach(
            status ->
                status.getViewBuilder().setState(Wire.ReplicaState.REPLICA_STATE_RECONFIGURING));
    ReplicaIdentity machine = addMachine("new", createKey("transport"), 900);
    assertThat(findUnmetPrecondition(createSeat(machine, true))).isNull();
    machines.remove(machine);

    assertThat(findUnmetPrecondition(createSeat(machine, true))).contains("do not answer");
    assertThat(findUnmetPrecondition(new SeatChange(3, null))).contains("the next committee");
  }

  private String findUnmetPrecondition(SeatChange... changes) {
    return new SeatStatuses(
            new Committee(0, seats, List.of()),
            BankSet.EMPTY,
            replicas ->
                Maps.transformValues(
                    Maps.filterValues(replicas, machines::containsKey),
                    replica -> machines.get(replica).build()))
        .findUnmetPrecondition(new CommitteeChange(0, 0, List.of(changes), List.of()));
  }

  private ReplicaIdentity addMachine(String name, PublicKey transportKey, long height) {
    var identity = new ReplicaIdentity(createKey(name), transportKey, name + ":1", name + ":2");
    machines.put(
        identity,
        Wire.GetStatusResponse.newBuilder()
            .setSigning(true)
            .setCanCloseEpoch(true)
            .setCheckpointHeight(20)
            .setCommittedTip(WireCodec.encodeValue(new BlockId(height, Digest.ZERO))));
    return identity;
  }

  private static SeatChange createSeat(ReplicaIdentity identity, boolean isFresh) {
    return new SeatChange(
        3,
        new SeatChange.Occupant(
            identity,
            isFresh,
            new BlockId(20, Digest.ZERO),
            Signature.of(new byte[Signature.LENGTH])));
  }

  private static PublicKey createKey(String name) {
    return SoftwareSigningKey.fromSeed(
            Digest.compute(name.getBytes(StandardCharsets.UTF_8)).encode())
        .getPublicKey();
  }
}

package org.zinnia.testbed.wan;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.testbed.replica.ControlMessage;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.WanProfile;

class WanTest {
  private static final int SAMPLE_COUNT = 100_000;

  @Test
  void delaysByHalfARoundTripAndByOneMoreForEachLoss() throws IOException {
    var model = new WanModel(WanProfile.load("harsh", Path.of("")));
    var random = new SplittableRandom(1);
    // Banks 8 and 4 are in the regions with a round trip of 600 ms, 30% jitter and 5% loss.
    var small =
        Stream.generate(() -> model.sampleDelayMicros(8, 4, 100, random))
            .limit(SAMPLE_COUNT)
            .toList();
    var large =
        Stream.generate(() -> model.sampleDelayMicros(8, 4, 14_000, random))
            .limit(SAMPLE_COUNT)
            .toList();

    assertThat(small)
        .allMatch(micros -> micros % 600_000 >= 210_000 && micros % 600_000 <= 390_000);
    assertThat(small.stream().filter(micros -> micros > 600_000).count()).isBetween(4_700L, 5_300L);
    assertThat(large.stream().filter(micros -> micros > 600_000).count())
        .isBetween(39_500L, 40_800L);
  }

  @Test
  void blocksOneDirectionOfAOneWayPartitionUntilTheHeal() {
    var network =
        NetworkState.INITIAL.applyEvent(
            new Event.Partition(List.of(BankSet.of(0), BankSet.of(1, 2)), true));
    assertThat(network.findBlockedPeers(0)).isEqualTo(BankSet.of(1, 2));
    assertThat(network.findBlockedPeers(1)).isEqualTo(BankSet.EMPTY);
    assertThat(network.findBlockedPeers(3)).isEqualTo(BankSet.EMPTY);
    assertThat(ControlMessage.create(network, 0, null).unreachablePeers()).isEqualTo(BankSet.EMPTY);
    assertThat(ControlMessage.create(network, 0, null).blockedSenders()).isEqualTo(BankSet.EMPTY);
    assertThat(ControlMessage.create(network, 1, null).blockedSenders()).isEqualTo(BankSet.of(0));
    assertThat(network.applyEvent(new Event.Heal()).findBlockedPeers(0)).isEqualTo(BankSet.EMPTY);
  }

  @Test
  void blocksUdpUntilTheHeal() {
    var network =
        NetworkState.INITIAL
            .applyEvent(new Event.BlockUdp(BankSet.of(1)))
            .applyEvent(new Event.Delay(BankSet.of(0), 5))
            .applyEvent(new Event.BlockUdp(BankSet.of(3)));
    assertThat(ControlMessage.create(network, 0, null).udpBlockedReplicas())
        .isEqualTo(BankSet.of(1, 3));
    assertThat(network.applyEvent(new Event.Heal()).udpBlockedReplicas()).isEqualTo(BankSet.EMPTY);
  }

  @Test
  void cutsEveryGatewayOffFromTheMaliciousReplicasOfADisjointFork() {
    var sides = List.of(BankSet.of(0), BankSet.of(2));
    var network =
        NetworkState.INITIAL.applyEvent(
            new Event.Fork(
                ForkMode.SAME_VIEW,
                BankSet.of(1, 3),
                sides,
                BankSet.EMPTY,
                /* isDisjoint= */ true));

    assertThat(
            BankSet.of(0, 1, 2, 3)
                .filter(replica -> network.isGatewayConnected(Ids.createGatewayId(3, 2), replica)))
        .isEqualTo(BankSet.of(0));
  }

  @Test
  void keepsEachGatewayOnOneSideOfAFork() {
    var network =
        NetworkState.INITIAL.applyEvent(
            new Event.Fork(
                ForkMode.SAME_VIEW,
                BankSet.of(1, 3),
                List.of(BankSet.of(0), BankSet.of(2)),
                BankSet.EMPTY,
                /* isDisjoint= */ false));
    var all = BankSet.of(0, 1, 2, 3);
    assertThat(
            all.filter(replica -> network.isGatewayConnected(Ids.createGatewayId(0, 1), replica)))
        .isEqualTo(BankSet.of(0, 1, 3));
    assertThat(
            all.filter(replica -> network.isGatewayConnected(Ids.createGatewayId(2, 2), replica)))
        .isEqualTo(BankSet.of(2));
    assertThat(
            all.filter(replica -> network.isGatewayConnected(Ids.createGatewayId(3, 1), replica)))
        .isEqualTo(BankSet.of(2));
    assertThat(
            all.filter(replica -> network.isGatewayConnected(Ids.createGatewayId(3, 2), replica)))
        .isEqualTo(BankSet.of(0, 1, 3));
    assertThat(ControlMessage.create(network, 0, null).unreachablePeers()).isEqualTo(BankSet.of(2));
    assertThat(network.findBlockedPeers(1)).isEqualTo(BankSet.EMPTY);
  }
}

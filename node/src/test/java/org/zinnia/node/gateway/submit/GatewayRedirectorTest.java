package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Collections;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.transport.api.LinkLoad;

/** One of 31 replicas, at 60,000 entries a second in all. Each gateway sends 100 a second. */
class GatewayRedirectorTest {
  private static final int ENTRIES_PER_UPDATE = 25;

  private final GatewayRedirector redirector = new GatewayRedirector(1);
  private final long[] returnMillis = new long[200];
  private boolean canMove = true;
  private boolean isAloneOnFallback;
  private long nowMillis;

  @Test
  void keepsALargeBankNearTheCapacityOfItsUplink() {
    IntUnaryOperator uplink = rate -> rate > 7_000 ? 30 : 0;
    assertThat(runFor(5, 200, LinkLoad.QUEUED, uplink)).isBetween(5_000, 7_000);

    for (int period = 0; period < 30; period++) {
      assertThat(runFor(10, 200, LinkLoad.QUEUED, uplink)).isBetween(5_000, 7_700);
    }
  }

  @Test
  void ignoresAsManySlowLinksAsFaultyPeersCanCause() {
    assertThat(runFor(10, 200, LinkLoad.BACKLOGGED, _ -> 10)).isEqualTo(20_000);
    assertThat(runFor(1, 200, LinkLoad.BACKLOGGED, _ -> 11)).isLessThan(15_000);
  }

  @Test
  void keepsTheGatewaysOfAnAverageReplicaDuringAQueueButNotDuringABacklog() {
    assertThat(runFor(10, 28, LinkLoad.QUEUED, _ -> 30)).isEqualTo(2_800);
    assertThat(runFor(5, 28, LinkLoad.BACKLOGGED, _ -> 30)).isLessThan(500);
  }

  @Test
  void admitsAGatewayThatHasNoOtherReplica() {
    canMove = false;
    assertThat(runFor(8, 20, LinkLoad.BACKLOGGED, _ -> 30)).isLessThan(500);
    assertThat(runFor(10, 20, LinkLoad.BACKLOGGED, _ -> 30)).isEqualTo(2_000);
  }

  @Test
  void admitsAllGatewaysAgainAfterTheOverload() {
    assertThat(runFor(2, 20, LinkLoad.BACKLOGGED, _ -> 30)).isLessThan(2_000);
    assertThat(runFor(300, 20, LinkLoad.BACKLOGGED, _ -> 0)).isEqualTo(2_000);
  }

  @Test
  void redirectsNobodyAfterAnIdleInterval() {
    canMove = false;
    assertThat(runFor(8, 200, LinkLoad.BACKLOGGED, _ -> 30)).isLessThan(2_000);
    runFor(15, 0, LinkLoad.BACKLOGGED, _ -> 0);
    assertThat(IntStream.range(0, 200))
        .allMatch(gateway -> redirector.admitEntries(gateway, 1, nowMillis));
  }

  @Test
  void redirectsNobodyOnceTheRedirectedGatewaysHaveStayedAway() {
    assertThat(runFor(5, 200, LinkLoad.QUEUED, rate -> rate > 7_000 ? 30 : 0)).isLessThan(7_000);
    Arrays.setAll(returnMillis, gateway -> returnMillis[gateway] > 0 ? Long.MAX_VALUE : 0);
    runFor(61, 200, LinkLoad.QUEUED, _ -> 0);
    assertThat(IntStream.range(0, 200))
        .allMatch(gateway -> redirector.admitEntries(gateway, 1, nowMillis));
  }

  @Test
  void redirectsAllGatewaysFromTheFirstBacklogOnTcpUntilUdpReturns() {
    isAloneOnFallback = true;
    assertThat(runFor(5, 20, LinkLoad.BACKLOGGED, _ -> 0)).isEqualTo(2_000);
    assertThat(runFor(1, 20, LinkLoad.BACKLOGGED, rate -> rate > 0 ? 1 : 0)).isZero();
    assertThat(runFor(120, 20, LinkLoad.BACKLOGGED, _ -> 0)).isZero();

    isAloneOnFallback = false;
    assertThat(runFor(61, 20, LinkLoad.BACKLOGGED, _ -> 0)).isEqualTo(2_000);
  }

  /** Returns the last rate of admitted entries, from which the count of loaded links follows. */
  private int runFor(int seconds, int gatewayCount, LinkLoad load, IntUnaryOperator linkCount) {
    int rate = 0;
    for (int update = 0; update < 4 * seconds; update++) {
      nowMillis += GatewayRedirector.UPDATE_INTERVAL_MILLIS;
      rate = 0;
      for (int gateway = 0; gateway < gatewayCount; gateway++) {
        for (int count = 0;
            count < ENTRIES_PER_UPDATE && returnMillis[gateway] <= nowMillis;
            count++) {
          if (redirector.admitEntries(gateway, 1, nowMillis)) {
            rate += 4;
          } else {
            returnMillis[gateway] =
                nowMillis + (canMove ? GatewayRedirector.computeAbsenceMillis(gateway) : 0);
          }
        }
      }
      redirector.updateShare(
          Collections.nCopies(linkCount.applyAsInt(rate), load),
          31,
          60 * nowMillis,
          isAloneOnFallback);
    }
    return rate;
  }
}

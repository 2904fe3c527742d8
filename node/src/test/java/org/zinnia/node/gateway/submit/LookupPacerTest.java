package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.gateway.submit.LookupPacer.MINIMUM_BYTES_PER_MILLISECOND;

import org.junit.jupiter.api.Test;

class LookupPacerTest {
  private static final int MESSAGE_BYTES = 64_000;

  private final SimulatedUplink uplink = new SimulatedUplink();
  private final LookupPacer pacer = new LookupPacer(uplink);
  private long sentBytes;

  @Test
  void keepsTheMinimumRateWhileTheUplinkIsFull() {
    uplink.isFull = () -> true;
    addMessages(0, 10_000);

    assertThat(measureBytesPerMillisecond(10_000))
        .isBetween(MINIMUM_BYTES_PER_MILLISECOND - 100, MINIMUM_BYTES_PER_MILLISECOND + 100);
    assertThat(pacer.isFull()).isTrue();
  }

  @Test
  void followsTheFreeCapacityOfTheUplink() {
    uplink.isFull = () -> pacer.getBytesPerMillisecond() > 90_000;
    addMessages(0, 100_000);
    uplink.runFor(10_000);
    assertThat(measureBytesPerMillisecond(10_000)).isBetween(80_000L, 90_000L);

    uplink.isFull = () -> pacer.getBytesPerMillisecond() > 50_000;
    uplink.runFor(1_000);

    assertThat(measureBytesPerMillisecond(10_000)).isBetween(44_000L, 50_000L);
  }

  @Test
  void sendsAtOnceToTheLocalBankAndAfterAPause() {
    addMessages(0, 1);
    assertThat(sentBytes).isEqualTo(MESSAGE_BYTES);
    uplink.runFor(60_000);
    assertThat(pacer.getBytesPerMillisecond()).isEqualTo(MINIMUM_BYTES_PER_MILLISECOND);
    addMessages(0, 1_000);
    long burstBytes = sentBytes;
    assertThat(burstBytes).isLessThan(30L * MESSAGE_BYTES);

    addMessages(SimulatedUplink.LOCAL_BANK, 1_000);

    assertThat(sentBytes - burstBytes).isEqualTo(1_000L * MESSAGE_BYTES);
  }

  private void addMessages(int bank, int messageCount) {
    for (int index = 0; index < messageCount; index++) {
      pacer.addMessage(bank, MESSAGE_BYTES, () -> sentBytes += MESSAGE_BYTES);
    }
  }

  private long measureBytesPerMillisecond(long durationMillis) {
    long startBytes = sentBytes;
    uplink.runFor(durationMillis);
    return (sentBytes - startBytes) / durationMillis;
  }
}

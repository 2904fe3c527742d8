package org.zinnia.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.disk.WritePacer.MAXIMUM_PART_BYTES;
import static org.zinnia.storage.disk.WritePacer.MINIMUM_PART_BYTES;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WritePacerTest {
  private long timeNanos;
  private int urgency;
  private final LogActivity log = new LogActivity(() -> timeNanos);
  private final WritePacer pacer = new WritePacer(log, () -> urgency);

  @Test
  void usesLargePartsOnAFastDiskAndSmallOnesOnceItIsSlow() {
    for (int count = 0; count < 4; count++) {
      syncPart(pacer, 5);
    }
    assertThat(pacer.getPartBytes()).isEqualTo(MAXIMUM_PART_BYTES);

    syncPart(pacer, 400);

    assertThat(pacer.getPartBytes()).isEqualTo(MINIMUM_PART_BYTES);
  }

  @Test
  void usesLargePartsOnADiskWhoseLatencyIsAlwaysHigh() {
    syncLog(50);
    for (int count = 0; count < 4; count++) {
      syncPart(pacer, 60);
    }

    assertThat(pacer.getPartBytes()).isEqualTo(MAXIMUM_PART_BYTES);
  }

  @Test
  void pausesUntilTheLogHasBeenIdleForTheDurationOfThePart() {
    syncLog(1);
    syncPart(pacer, 20);

    syncLog(300);
    advanceTime(19);
    assertThat(pacer.getPauseNanos()).isPositive();

    advanceTime(1);
    assertThat(pacer.getPauseNanos()).isNotPositive();
  }

  @Test
  void endsThePauseAfterASecondIfTheLogIsNeverIdle() {
    syncLog(1);
    syncPart(pacer, 20);

    syncLog(1_000);

    assertThat(pacer.getPauseNanos()).isNotPositive();
  }

  @Test
  void endsThePauseAndEnlargesThePartsOfOverdueWork() {
    syncLog(1);
    syncPart(pacer, 100);

    urgency = 2;

    assertThat(pacer.getPauseNanos()).isNotPositive();
    assertThat(pacer.getPartBytes()).isEqualTo(4 * MINIMUM_PART_BYTES);
  }

  @Test
  void doesNotPauseWhileTheLogIsNotInUse() {
    syncPart(pacer, 100);

    assertThat(pacer.getPauseNanos()).isNotPositive();
  }

  @Test
  void givesAFileThatIsNotDeferrableHalfOfTheTime() {
    WritePacer required = new WritePacer(log, null);
    syncLog(1);
    syncPart(required, 300);

    syncLog(299);
    assertThat(required.getPauseNanos()).isPositive();

    syncLog(1);
    assertThat(required.getPauseNanos()).isNotPositive();
    assertThat(required.getPartBytes()).isEqualTo(MAXIMUM_PART_BYTES);
  }

  private void syncPart(WritePacer writer, long millis) {
    advanceTime(millis);
    writer.recordSync(writer.getPartBytes(), TimeUnit.MILLISECONDS.toNanos(millis));
  }

  private void syncLog(long millis) {
    log.beginOperation();
    advanceTime(millis);
    log.endOperation(/* isSync= */ true);
  }

  private void advanceTime(long millis) {
    timeNanos += TimeUnit.MILLISECONDS.toNanos(millis);
  }
}

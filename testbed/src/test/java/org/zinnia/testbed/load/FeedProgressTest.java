package org.zinnia.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.client.grpc.Wire;

class FeedProgressTest {
  @Test
  void countsReversalsAsProgressAndIgnoresTheHeightOfADisplacedBranch() {
    var progress = new FeedProgress();
    var displacedCursor = Wire.EventCursor.newBuilder().setHeight(200).setFinalHeight(100).build();
    progress.recordBatch(displacedCursor, 3);
    progress.recordBatch(displacedCursor, 4);

    assertThat(progress.getEventCount()).isEqualTo(7);
    assertThat(progress.hasDeliveredHeight(1, 150)).isFalse();

    progress.recordBatch(
        Wire.EventCursor.newBuilder().setHeight(160).setFinalHeight(150).build(), 0);
    assertThat(progress.hasDeliveredHeight(1, 150)).isTrue();
  }
}

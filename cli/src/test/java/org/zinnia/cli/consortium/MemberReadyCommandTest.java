package org.zinnia.cli.consortium;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

class MemberReadyCommandTest {
  @Test
  void acceptsExecutedWinnerInsteadOfClosedEpochCheckpoint() {
    MemberReadyCommand.Target target = new MemberReadyCommand.Target(1, 504, 336, 0);
    assertThat(target.describeLag(createStatus(1, 504, 0, "REPLAYING"))).isNull();
    assertThat(target.describeLag(createStatus(1, 503, 0, "REPLAYING"))).isNotNull();
    assertThat(target.describeLag(createStatus(1, 600, 0, "RECONCILING"))).isNotNull();
    assertThat(target.describeLag(createStatus(0, 600, 0, "REPLAYING"))).isNotNull();
  }

  @Test
  void requiresCheckpointOfCurrentEpoch() {
    MemberReadyCommand.Target target = new MemberReadyCommand.Target(1, 504, 520, 0);
    assertThat(target.describeLag(createStatus(1, 600, 336, "REPLAYING"))).isNotNull();
    assertThat(target.describeLag(createStatus(1, 600, 520, "REPLAYING"))).isNull();
  }

  @Test
  void requiresTheCommittedHeightWhileCheckpointsHaveStopped() {
    var target = new MemberReadyCommand.Target(0, 0, 20, 900);

    assertThat(target.describeLag(createStatus(0, 899, 20, ""))).contains("height 900");
    assertThat(target.describeLag(createStatus(0, 900, 20, ""))).isNull();
  }

  private static JsonNode createStatus(
      int epoch, long height, long checkpointHeight, String phase) {
    return Documents.parseJson(
        """
        {"epoch": %d, "height": %d, "checkpoint": {"height": %d}, "recovery": {"phase": "%s"}}
        """
            .formatted(epoch, height, checkpointHeight, phase)
            .getBytes(StandardCharsets.UTF_8));
  }
}

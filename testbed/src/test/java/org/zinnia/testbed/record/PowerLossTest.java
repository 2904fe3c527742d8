package org.zinnia.testbed.record;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ReplicaState;

/** A power loss can keep a file's length and leave zeros in place of its unsynced pages. */
class PowerLossTest {
  @TempDir Path directory;

  @Test
  void skipsTheStatusSamplesWithZerosAtAnyOffset() throws IOException {
    StatusSample first = StatusSamples.createSample(1, ReplicaState.ACTIVE, 1, 10);
    StatusSample lost = StatusSamples.createSample(2, ReplicaState.ACTIVE, 1, 11);
    StatusSample restarted = StatusSamples.createSample(3, ReplicaState.SYNCING, 1, 9);
    for (int keptLength = 0; keptLength < StatusSample.LENGTH - Long.BYTES; keptLength++) {
      var file = new StatusFile(directory.resolve(keptLength + ".status"));
      file.appendSample(first);
      byte[] torn =
          Arrays.copyOf(Arrays.copyOf(lost.encode(), keptLength), 3 * StatusSample.LENGTH - 5);
      Files.write(file.file(), torn, StandardOpenOption.APPEND);
      assertThat(file.readLastSample()).isEqualTo(first);

      file.appendSample(restarted);

      assertThat(file.readSamples()).containsExactly(first, restarted);
    }
  }

  @Test
  void skipsAJsonLineWithZeros() throws IOException {
    Path file = directory.resolve("values");
    JsonLines.appendValues(file, List.of(1));
    Files.writeString(file, "\n2\0\0\0" + "4;", StandardOpenOption.APPEND);
    JsonLines.appendValues(file, List.of(5));

    assertThat(JsonLines.readValues(file, Integer.class)).containsExactly(1, 5);
  }
}

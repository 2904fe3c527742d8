package org.zinnia.node.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleProcessorsTest {
  private Path statFile;
  private IdleProcessors processors;
  private long processMillis;

  @BeforeEach
  void createFile(@TempDir Path directory) {
    statFile = directory.resolve("stat");
    processors = new IdleProcessors(statFile, 8, () -> processMillis);
  }

  @Test
  void averagesTheIdleTimeWithoutTheWithheldTime() throws IOException {
    assertThat(measureShare("cpu  0 0 0 900 0 0 0 0 0 0", 0)).isZero();
    assertThat(measureShare("cpu  50 50 0 1080 20 0 0 100 0 0", 500)).isEqualTo(0.25);
    assertThat(measureShare("cpu  90 50 0 1080 20 0 0 100 0 0", 550)).isEqualTo(0.25);
    assertThat(measureShare("cpu  450 50 0 1080 20 0 0 100 0 0", 1_000)).isEqualTo(0.125);
  }

  @Test
  void reportsNoIdleTimeInAFullContainerOnAnIdleHost() throws IOException {
    measureShare("cpu  0 0 0 0 0 0 0 0", 0);
    processMillis = 8_000;

    assertThat(measureShare("cpu  800 0 0 5600 0 0 0 0", 1_000)).isZero();
  }

  @Test
  void reportsTheIdleTimeOfAContainerOnALargeAndBusyHost() throws IOException {
    measureShare("cpu  0 0 0 0 0 0 0 0", 0);
    processMillis = 2_000;

    assertThat(measureShare("cpu  5400 0 0 1000 0 0 0 0", 1_000)).isEqualTo(0.75);
  }

  @Test
  void discardsTheIdleTimeBeforeALongPause() throws IOException {
    measureShare("cpu  0 0 0 900 0 0 0 0", 0);

    assertThat(measureShare("cpu  0 0 0 9000 0 0 0 0", 10_000)).isZero();
  }

  @Test
  void reportsNoIdleTimeWithoutAValidFile() throws IOException {
    assertThat(processors.measureIdleShare(0)).isZero();
    assertThat(processors.measureIdleShare(500)).isZero();
    assertThat(measureShare("cpu 1 2 3 x", 1_000)).isZero();
    assertThat(measureShare("", 1_500)).isZero();
  }

  private double measureShare(String line, long nowMillis) throws IOException {
    Files.writeString(statFile, line);
    return processors.measureIdleShare(nowMillis);
  }
}

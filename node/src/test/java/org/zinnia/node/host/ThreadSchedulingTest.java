package org.zinnia.node.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ThreadSchedulingTest {
  private static final int MAXIMUM_NICE_VALUE = 19;

  @Test
  void lowersThePriorityOfOnlyTheNewThread() throws Exception {
    int niceValue = readNiceValue();

    try (ExecutorService executor =
        Executors.newSingleThreadExecutor(ThreadScheduling.createLowPriorityFactory("test", 5))) {
      assertThat(executor.submit(ThreadSchedulingTest::readNiceValue).get())
          .isEqualTo(Math.min(MAXIMUM_NICE_VALUE, niceValue + 5));
    }
    assertThat(readNiceValue()).isEqualTo(niceValue);
  }

  /** It is the 17th field after the thread's name. */
  private static int readNiceValue() throws IOException {
    String status = Files.readString(Path.of("/proc/thread-self/stat"));
    return Integer.parseInt(status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[16]);
  }
}

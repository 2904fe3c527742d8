package org.zinnia.testbed.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.zinnia.client.UnavailableException;
import picocli.CommandLine;

class LookupRetryTest {
  @Test
  void repeatsAnUnavailableRequestAndPrintsTheCause() {
    var command = new LookupCommand();
    var errors = new StringWriter();
    new CommandLine(command).setErr(new PrintWriter(errors));
    var attemptCount = new AtomicInteger();

    int result =
        command.callWithRetries(
            () -> {
              if (attemptCount.incrementAndGet() == 1) {
                throw new UnavailableException("the replica is restarting");
              }
              return attemptCount.get();
            });

    assertThat(result).isEqualTo(2);
    assertThat(errors.toString()).contains("the replica is restarting");
  }
}

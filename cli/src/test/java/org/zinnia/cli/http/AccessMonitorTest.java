package org.zinnia.cli.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.UnavailableException;

/** Each parameter has the answers of four replicas. One that is HUNG never answers. */
@Timeout(60)
class AccessMonitorTest {
  private final CompletableFuture<ReplicaAccess> hungAnswer = new CompletableFuture<>();

  @AfterEach
  void endHungCalls() {
    hungAnswer.cancel(false);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HUNG GRANTED GRANTED GRANTED",
        "REFUSED GRANTED HUNG HUNG",
        "REFUSED UNDECIDED UNDECIDED HUNG",
        "UNREACHABLE UNREACHABLE UNREACHABLE GRANTED"
      })
  void isReadyDespiteAHungOrRefusingReplica(String answers) throws InterruptedException {
    AccessMonitor monitor = createMonitor(answers);

    monitor.requireAccess();

    assertThat(monitor.findRefusal()).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"GRANTED REFUSED REFUSED REFUSED", "GRANTED REFUSED REFUSED HUNG"})
  void reportsARefusalDespiteAGrantingReplica(String answers) {
    AccessMonitor monitor = createMonitor(answers);

    await().atMost(Duration.ofSeconds(50)).until(() -> monitor.findRefusal() != null);

    assertThatThrownBy(monitor::requireAccess).isInstanceOf(GatewayRefusedException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNREACHABLE", "REFUSED"})
  void isUnavailableButNotRefusedWithoutOtherReplicas(String answer) {
    AccessMonitor monitor = createMonitor(answer + " UNREACHABLE".repeat(3));

    assertThatThrownBy(monitor::requireAccess).isExactlyInstanceOf(UnavailableException.class);
    assertThat(monitor.findRefusal()).isNull();
  }

  private AccessMonitor createMonitor(String answers) {
    List<String> kinds = List.of(answers.split(" "));
    return new AccessMonitor(
        () -> List.of(0, 1, 2, 3),
        bank ->
            kinds.get(bank).equals("HUNG")
                ? hungAnswer.join()
                : new ReplicaAccess(ReplicaAccess.Kind.valueOf(kinds.get(bank)), "cause"));
  }
}

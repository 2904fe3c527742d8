package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** An abort that consumes a number counts like a cancel, on either branch of a fork. */
@Timeout(240)
class DisplacedAbortTest {
  @TempDir Path directory;

  @Test
  void listsThePaymentsThatAnAbortReplacesOrGivesWayTo() throws IOException {
    var displaced = List.of(createGap(1, 0), createTransfer(0, "2:0", "1:0", 40), createGap(1, 1));
    List<EntryContent> surviving = new ArrayList<>();
    surviving.add(createTransfer(0, "1:0", "2:0", 700));
    surviving.add(new EntryContent(Ids.createGatewayId(1, 1), 1, new Operation.Cancel()));
    IntStream.range(0, 3).forEach(sequence -> surviving.add(createGap(2, sequence)));

    try (var cluster =
        RecoveredCluster.recoverFromFork(
            directory, NodeHooks.NONE, displaced, surviving, (_, _) -> {})) {
      RecoveredCluster.waitForBackfill(cluster);

      assertThat(cluster.getJson(1, "/v1/incidents/0/reversals").get("payments"))
          .map(
              payment ->
                  payment.get("kind").asString() + " " + payment.get("net_change").asString())
          .containsExactly("NOW_APPLIED -700", "NOT_EXECUTED -40", "NO_EFFECT 0");
      assertThat(
              cluster
                  .getJson(1, "/v1/incidents/0/reversals")
                  .at("/payments/1/current_outcome")
                  .asString())
          .isEqualTo("SEQUENCE_USED_BY_OTHER_CONTENT");
    }
  }

  private static EntryContent createGap(int bank, long sequence) {
    return new EntryContent(
        Ids.createGatewayId(bank, 1), sequence, Abort.forGap(sequence).toOperation());
  }
}

package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.SubmitMessages.listReceipts;

import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.Credentials;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.submit.SubmitLoops;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** The submit connections that do not fit on the intake thread. */
@Timeout(120)
class ManyConnectionsTest {
  private static final int GROUP_SIZE = 256;
  private static final int GROUP_COUNT = 8;

  @Test
  void answersNewAndRepeatedEntriesOfASlowReaderAndEndsItsStream(@TempDir Path directory)
      throws Exception {
    List<ManagedChannel> idleChannels = new ArrayList<>();
    try (var cluster = new TestCluster(directory, 4)) {
      cluster.startAllNodes();
      var gateways = new Gateways(cluster.network);
      Credentials payer = gateways.getGateway(0);
      Operation[] cancels =
          Collections.nCopies(GROUP_SIZE, new Operation.Cancel()).toArray(Operation[]::new);
      var groups =
          IntStream.range(0, GROUP_COUNT)
              .mapToObj(group -> gateways.signGroup(payer, (long) group * GROUP_SIZE, cancels))
              .toList();
      Stream.generate(
              () ->
                  RawStream.createChannel(
                      cluster.network.banks().getFirst(), SingleStreamConnection.SERVER_NAME))
          .limit(SubmitLoops.INTAKE_CONNECTION_COUNT)
          .forEach(idleChannels::add);
      idleChannels.forEach(channel -> channel.getState(true));
      waitUntil(
          "the idle connections",
          () ->
              idleChannels.stream()
                  .allMatch(channel -> channel.getState(true) == ConnectivityState.READY));

      for (int attempt = 0; attempt < 2; attempt++) {
        try (var stream =
            new RawStream(cluster.network, 0, payer, SingleStreamConnection.SERVER_NAME)) {
          stream.sendGroups(groups);
          stream.call.halfClose();

          assertThat(listReceipts(stream.readAnswers(GROUP_COUNT * GROUP_SIZE)))
              .hasSize(GROUP_COUNT * GROUP_SIZE)
              .allSatisfy(Receipt::verifyInclusion);
          while (stream.call.hasNext()) {
            assertThat(stream.call.read().getBlocksList()).isEmpty();
          }
        }
      }
      assertThat(Thread.getAllStackTraces().keySet())
          .anyMatch(thread -> thread.getName().startsWith("zinnia-gateway-socket"));
    } finally {
      idleChannels.forEach(ManagedChannel::shutdownNow);
    }
  }
}

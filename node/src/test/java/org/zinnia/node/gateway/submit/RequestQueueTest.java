package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.SubmitMessages;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Ids;

@Timeout(60)
class RequestQueueTest {
  private static final Wire.SubmitRequest SMALL_REQUEST =
      SubmitMessages.createRequest(List.of()).build();

  /** The replica ignores the field, so handling the request costs nothing. */
  private static final Wire.SubmitRequest LARGE_REQUEST =
      SMALL_REQUEST.toBuilder().setLegacyEntries(ByteString.copyFrom(new byte[1 << 20])).build();

  private final CompletableFuture<Void> resumption = new CompletableFuture<>();
  private TestCluster cluster;
  private Intake intake;

  @BeforeEach
  void startIntake(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    var host = cluster.getHost(0);
    intake = new Intake(host, new ReplicaViews(host), new ChainAccess(host), new BacklogPhase());
  }

  @AfterEach
  void stopIntake() {
    resumption.complete(null);
    intake.close();
    cluster.close();
  }

  @Test
  void closesTheStreamWithMostQueuedBytesAndHandlesNoneOfItsRequests() {
    var largeStream = new RecordingStream();
    var otherStream = new RecordingStream();
    var large = openSession(0, largeStream);
    var other = openSession(1, otherStream);
    var suspension = new CompletableFuture<Void>();
    intake
        .getLoop()
        .execute(
            () -> {
              suspension.complete(null);
              resumption.join();
            });
    suspension.join();

    other.onNext(SMALL_REQUEST);
    for (long bytes = 0; bytes <= Runtime.getRuntime().maxMemory() / 8; bytes += 1 << 20) {
      large.onNext(LARGE_REQUEST);
    }
    large.onNext(SMALL_REQUEST);
    resumption.complete(null);

    waitUntil("the other bank's response", () -> !otherStream.responses.isEmpty());
    intake.waitForResponses(30);
    assertThat(largeStream.status)
        .extracting(Status::getCode)
        .isEqualTo(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(largeStream.responses).isEmpty();
    assertThat(otherStream.status).isNull();
  }

  private SubmitSession openSession(int bank, RecordingStream stream) {
    var key = cluster.network.banks().get(bank).gatewayKey().getPublicKey();
    var session =
        new SubmitSession(new Principal(Ids.createGatewayId(bank, 1), key), stream, intake);
    session.start();
    return session;
  }
}

package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Ids;

@Timeout(60)
class SessionTableTest {
  private TestCluster cluster;
  private SessionTable table;

  @BeforeEach
  void startNode(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    table = new SessionTable(new ReplicaViews(cluster.getHost(0)));
  }

  @AfterEach
  void stopNode() {
    cluster.close();
  }

  @Test
  void answersOtherStreamsAfterAResponseCannotBeAllocated() {
    var failing = new TestStream();
    var other = new TestStream();
    failing.isOutOfMemory = true;
    openSession(failing);
    openSession(other);

    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);

    assertThat(failing.status.getCode()).isEqualTo(Status.Code.UNAVAILABLE);
    assertThat(other.responseCount).isEqualTo(1);
    assertThat(table.getSessionCount()).isEqualTo(1);
  }

  @Test
  void countsAFinishedStreamUntilItsCallerHasReadEverything() {
    var stream = new TestStream();
    stream.isReady = false;
    openSession(stream).recordEndOfInput();
    table.sendResponses(cluster.getHost(0).getHead(), ReplicaState.ACTIVE, false);
    table.closeFinishedSessions();
    assertThat(table.getSessionCount()).isEqualTo(1);

    stream.isReady = true;
    table.closeFinishedSessions();

    assertThat(stream.status.isOk()).isTrue();
  }

  private SubmitSession openSession(TestStream stream) {
    var key = cluster.network.banks().getFirst().gatewayKey().getPublicKey();
    var session = new SubmitSession(new Principal(Ids.createGatewayId(0, 1), key), stream, null);
    table.addSession(session);
    session.recordRequest(Wire.SubmitRequest.getDefaultInstance());
    return table.beginResponse(session);
  }

  private static final class TestStream implements ResponseStream {
    boolean isReady = true;
    boolean isOutOfMemory;
    int responseCount;
    Status status;

    @Override
    public void requestMessages(int count) {}

    @Override
    public boolean isReady() {
      return isReady;
    }

    @Override
    public void sendResponse(Wire.SubmitResponse response) {
      if (isOutOfMemory) {
        throw new OutOfMemoryError("no direct memory");
      }
      responseCount++;
    }

    @Override
    public void closeStream(Status closingStatus) {
      status = closingStatus;
    }
  }
}

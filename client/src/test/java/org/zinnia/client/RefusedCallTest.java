package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.lang.reflect.Proxy;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;

class RefusedCallTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  /** The loop handles the refusal while another thread is about to send the request. */
  private static final class RefusedCall extends ClientCall<Object, Object> {
    private final ClientLoop loop;
    private volatile boolean isCancelled;
    private Listener<Object> listener;

    RefusedCall(ClientLoop loop) {
      this.loop = loop;
    }

    @Override
    public void start(Listener<Object> listener, Metadata headers) {
      this.listener = listener;
    }

    @Override
    public void request(int count) {}

    @Override
    public void cancel(String message, Throwable cause) {
      isCancelled = true;
    }

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Object message) {
      listener.onClose(Status.UNAVAILABLE, new Metadata());
      if (!loop.isCurrentThread()) {
        loop.runAndWait(() -> {});
      }
      if (isCancelled) {
        throw new IllegalStateException("call was cancelled");
      }
    }
  }

  @Test
  void reportsACallThatIsRefusedBeforeItsRequestAsUnavailable() throws Exception {
    var real = ClientEnvironment.create(1);
    ClientLoop loop = real.loops().getFirst();
    var transport =
        (ClientTransport)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ClientTransport.class},
                (proxy, method, arguments) ->
                    method.getName().equals("createCall") ? new RefusedCall(loop) : null);
    var environment =
        new ClientEnvironment(
            List.of(loop),
            transport,
            real.workers(),
            real.clock(),
            real.shutdown(),
            /* isDeterministic= */ false);

    var runtime = new RuntimeCore(cluster.chain.getHistory(), environment, LinkShaper.NONE);
    try {
      var response =
          new Caller(runtime, null)
              .callReplica(
                  0,
                  GatewayServiceGrpc.getGetStatusMethod(),
                  Wire.GetStatusRequest.getDefaultInstance(),
                  false,
                  Caller.CALL_TIMEOUT_MILLIS);

      assertThatThrownBy(response::get).hasCauseInstanceOf(StatusRuntimeException.class);
    } finally {
      runtime.close();
    }
  }
}

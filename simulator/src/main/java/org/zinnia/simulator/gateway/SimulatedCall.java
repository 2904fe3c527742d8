package org.zinnia.simulator.gateway;

import com.google.protobuf.Message;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.node.gateway.common.CallFailures;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.feed.FeedSession;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.simulator.world.Host;

/** One gRPC call from a {@link ClientProcess} to one replica process. Messages keep their order. */
final class SimulatedCall<RequestT, ResponseT> extends ClientCall<RequestT, ResponseT> {
  private static final int POLL_MILLIS = 150;

  private final ClientProcess process;
  private final GatewayNetwork network;
  private final ReplicaIdentity replica;
  private final long timeoutMillis;
  private final long delayMillis;
  private Listener<ResponseT> listener = new Listener<>() {};
  private @Nullable Connection connection;
  private @Nullable SubmitEndpoint endpoint;
  private boolean isClosed;

  /** {@code faults} is null at an honest replica. */
  private record Connection(
      Host host,
      ReplicaApi api,
      CallerIdentity caller,
      ResponseForger.@Nullable Conversation faults) {}

  /** {@code timeoutMillis} is 0 for a stream. */
  SimulatedCall(
      ClientProcess process, GatewayNetwork network, ReplicaIdentity replica, long timeoutMillis) {
    this.process = process;
    this.network = network;
    this.replica = replica;
    this.timeoutMillis = timeoutMillis;
    delayMillis =
        1L + network.getRandom().nextInt(network.getCluster().getOptions().maximumDelayMillis());
  }

  @Override
  public void start(Listener<ResponseT> responseListener, Metadata headers) {
    listener = responseListener;
    Host host = network.findHost(replica, process.getSideIndex());
    if (host == null) {
      closeCall(Status.UNAVAILABLE);
      return;
    }
    ReplicaApi api = network.getApi(host);
    connection =
        new Connection(
            host,
            api,
            api.identifyCaller(headers.get(AccessToken.HEADER)),
            host.isMalicious() ? network.getResponseForger().startConversation(host) : null);
  }

  @Override
  public void sendMessage(RequestT request) {
    process.scheduleAfter(
        delayMillis, () -> runAtReplica(current -> handleRequest(current, request)));
    if (timeoutMillis > 0) {
      process.scheduleAfter(timeoutMillis, () -> closeCall(Status.DEADLINE_EXCEEDED));
    }
  }

  @Override
  public void request(int messageCount) {}

  @Override
  public void halfClose() {}

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    isClosed = true;
  }

  /** A paused replica loses the event, which the client cannot tell from a delay. */
  private void runAtReplica(Consumer<Connection> event) {
    Connection current = connection;
    if (isClosed || current == null) {
      return;
    }
    if (!network.isReachable(current.host, process.getSideIndex())
        || current.host.getReplica() != current.api.replica) {
      closeCall(Status.UNAVAILABLE);
    } else if (current.host.isResponsive()) {
      try {
        event.accept(current);
      } catch (RuntimeException exception) {
        Status status = CallFailures.convertFailure(exception).getStatus();
        if (status.getCode() == Status.Code.INTERNAL) {
          throw exception;
        }
        closeCall(status);
      }
    }
  }

  private void handleRequest(Connection current, Object request) {
    if (current.faults != null && !current.faults.acceptRequest(request)) {
      return;
    }
    switch (request) {
      case Wire.SubmitRequest submit -> {
        if (endpoint == null) {
          SubmitEndpoint opened =
              new SubmitEndpoint(current.api, current.caller.requirePrincipal());
          endpoint = opened;
          pollRepeatedly(
              _ ->
                  Optional.ofNullable(opened.pollResponse(process.getNowMillis()))
                      .ifPresent(response -> sendResponse(current, response)));
        }
        endpoint.acceptRequest(submit, process.getNowMillis());
      }
      case Wire.WatchEventsRequest watch -> {
        FeedSession feed = current.api.openFeed(watch, current.caller, process.getNowMillis());
        pollRepeatedly(
            _ ->
                feed.sendBatch(
                    process.getNowMillis(), () -> {}, batch -> sendResponse(current, batch)));
      }
      // A blocking call takes no time, in which the replica could confirm it.
      case Wire.FindPaymentsRequest _ when !process.isInBlockingCall() ->
          current.api.confirmRead(
              network.getCluster().getScheduler(),
              confirmation ->
                  runAtReplica(
                      _ -> {
                        Message response =
                            (Message) current.api.answerQuery(request, current.caller);
                        sendResponse(current, confirmation.markResponse(response));
                        closeCall(Status.OK);
                      }));
      default -> {
        sendResponse(current, current.api.answerQuery(request, current.caller));
        closeCall(Status.OK);
      }
    }
  }

  private void pollRepeatedly(Consumer<Connection> poll) {
    process.scheduleAfter(
        network.getRandom().nextInt(1, POLL_MILLIS),
        () -> {
          runAtReplica(poll);
          if (!isClosed) {
            pollRepeatedly(poll);
          }
        });
  }

  @SuppressWarnings("unchecked") // A response, true or false, has the type of its method.
  private void sendResponse(Connection current, Object response) {
    network.getResponseForger().recordResponse(response);
    Object sent = current.faults == null ? response : current.faults.alterResponse(response);
    if (!(response instanceof Wire.EventBatch) && network.drawReset()) {
      closeCall(Status.UNAVAILABLE);
    } else {
      process.scheduleAfter(delayMillis, () -> listener.onMessage((ResponseT) sent));
    }
  }

  private void closeCall(Status status) {
    if (!isClosed) {
      isClosed = true;
      process.scheduleAfter(delayMillis, () -> listener.onClose(status, new Metadata()));
    }
  }
}

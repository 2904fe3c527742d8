package org.zinnia.node.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.netty.channel.Channel;
import java.util.concurrent.TimeUnit;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.host.ReplicaHost;

/**
 * A call that the server can end without its handler. It drops what the handler sends afterwards.
 * gRPC queues the status behind the unread responses, and holds their direct memory as long as the
 * connection, so it closes the connection of a caller that does not read an ended call. Only the
 * methods of {@link ServerCall} may run outside the I/O thread.
 */
final class GuardedCall<RequestT, ResponseT>
    extends ForwardingServerCall.SimpleForwardingServerCall<RequestT, ResponseT> {
  private static final int REQUEST_TIMEOUT_SECONDS = 10;
  private static final int READ_TIMEOUT_SECONDS = 300;
  private static final int CLOSE_TIMEOUT_SECONDS = 5;

  final CallerIdentity caller;
  private final Channel channel;
  private ServerCall.Listener<RequestT> handler = new ServerCall.Listener<>() {};
  private boolean hasHandler;
  private boolean isAwaitingRequest;
  private int waitSeconds;
  private boolean isReleased;
  private volatile boolean isAborted;
  private boolean isClosed;

  GuardedCall(ServerCall<RequestT, ResponseT> call, CallerIdentity caller, Channel channel) {
    super(call);
    this.caller = caller;
    this.channel = channel;
    isAwaitingRequest = hasSingleRequest();
  }

  boolean hasSingleRequest() {
    return getMethodDescriptor().getType().clientSendsOneMessage();
  }

  /** Runs {@code onRelease} once gRPC holds nothing for the call. */
  ServerCall.Listener<RequestT> startHandler(
      ServerCallHandler<RequestT, ResponseT> next, Metadata headers, Runnable onRelease) {
    if (!isAborted) {
      hasHandler = true;
      handler = next.startCall(this, headers);
    }
    return new GuardedListener(onRelease);
  }

  /** Returns whether the handler has stopped reading, because the caller has for a second. */
  boolean isStreamPaused() {
    return !hasSingleRequest() && !isCancelled() && waitSeconds > 1;
  }

  /** Call this once a second. */
  void enforceLimits(ReplicaHost host) {
    int timeoutSeconds = isAwaitingRequest ? REQUEST_TIMEOUT_SECONDS : READ_TIMEOUT_SECONDS;
    waitSeconds = isAwaitingRequest || !isReady() ? waitSeconds + 1 : 0;
    Principal principal = caller.principal();
    // The intake ends a submit stream, which still owes the receipts of its pending entries.
    if (principal != null && hasSingleRequest() && !principal.isValid(host)) {
      abortCall(Principal.INVALID_KEY, CLOSE_TIMEOUT_SECONDS);
    } else if (waitSeconds > timeoutSeconds) {
      String cause = isAwaitingRequest ? "the request is incomplete" : "a response is unread";
      abortCall(
          Status.DEADLINE_EXCEEDED.withDescription(cause + " after " + timeoutSeconds + " s"),
          CLOSE_TIMEOUT_SECONDS);
    }
  }

  /** Frees the call's memory at once, because another call has taken its share. */
  void evictCall(String cause) {
    abortCall(
        Status.RESOURCE_EXHAUSTED.withDescription(
            caller.getParty() + " has too many " + cause + "; retry"),
        0);
  }

  @Override
  public boolean isCancelled() {
    return isAborted || super.isCancelled();
  }

  @Override
  public synchronized void sendHeaders(Metadata headers) {
    if (!isClosed) {
      super.sendHeaders(headers);
    }
  }

  @Override
  public synchronized void sendMessage(ResponseT response) {
    if (!isClosed) {
      super.sendMessage(response);
    }
  }

  @Override
  public synchronized void close(Status status, Metadata trailers) {
    boolean hasBacklog = !isReady();
    if (sendStatus(status, trailers)
        && !getMethodDescriptor().getType().serverSendsOneMessage()
        && !isCancelled()) {
      closeConnectionUnlessReleased(hasBacklog ? 0 : CLOSE_TIMEOUT_SECONDS);
    }
  }

  private synchronized boolean sendStatus(Status status, Metadata trailers) {
    if (isClosed) {
      return false;
    }
    isClosed = true;
    super.close(status, trailers);
    return true;
  }

  private void abortCall(Status status, int closeTimeoutSeconds) {
    if (!isAborted) {
      isAborted = true;
      sendStatus(status, new Metadata());
      // A call that never started holds no memory, so its status may wait for the socket.
      closeConnectionUnlessReleased(hasHandler ? closeTimeoutSeconds : CLOSE_TIMEOUT_SECONDS);
      handler.onCancel();
    }
  }

  private void closeConnectionUnlessReleased(int delaySeconds) {
    Runnable task =
        () -> {
          if (!isReleased) {
            ConnectionLimiter.closeImmediately(channel);
          }
        };
    channel.eventLoop().schedule(task, delaySeconds, TimeUnit.SECONDS);
  }

  private final class GuardedListener extends ServerCall.Listener<RequestT> {
    private final Runnable onRelease;

    GuardedListener(Runnable onRelease) {
      this.onRelease = onRelease;
    }

    @Override
    public void onMessage(RequestT request) {
      try {
        if (!isAborted) {
          handler.onMessage(request);
        }
      } catch (StatusRuntimeException exception) {
        if (!(exception.getCause() instanceof InvalidProtocolBufferException)) {
          throw exception;
        }
        abortCall(exception.getStatus(), isReady() ? CLOSE_TIMEOUT_SECONDS : 0);
      }
    }

    @Override
    public void onHalfClose() {
      isAwaitingRequest = false;
      if (!isAborted) {
        handler.onHalfClose();
      }
    }

    @Override
    public void onReady() {
      waitSeconds = isAwaitingRequest ? waitSeconds : 0;
      if (!isAborted) {
        handler.onReady();
      }
    }

    @Override
    public void onCancel() {
      releaseCall(handler::onCancel);
    }

    @Override
    public void onComplete() {
      releaseCall(handler::onComplete);
    }

    /** gRPC ends every call with exactly one of the two callers of this. */
    private void releaseCall(Runnable notification) {
      isReleased = true;
      onRelease.run();
      if (!isAborted) {
        notification.run();
      }
    }
  }
}

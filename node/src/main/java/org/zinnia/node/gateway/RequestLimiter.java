package org.zinnia.node.gateway;

import com.google.protobuf.Message;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.List;

/**
 * Refuses a unary request that consists of many small elements. The parsed request would wait for a
 * query thread, and an element of two bytes occupies tens of bytes after parsing.
 */
final class RequestLimiter implements ServerInterceptor {
  /** Above the count of any valid request. A byte of an unknown field counts as one. */
  static final int MAXIMUM_ELEMENT_COUNT = 8_192;

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    ServerCall.Listener<RequestT> listener = next.startCall(call, headers);
    if (!call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return listener;
    }
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(listener) {
      private boolean isRefused;

      @Override
      public void onMessage(RequestT request) {
        if (isRefused) {
          return;
        }
        isRefused = countElements(request) > MAXIMUM_ELEMENT_COUNT;
        if (isRefused) {
          call.close(
              Status.INVALID_ARGUMENT.withDescription(
                  "the request has more than " + MAXIMUM_ELEMENT_COUNT + " elements"),
              new Metadata());
        } else {
          super.onMessage(request);
        }
      }

      @Override
      public void onHalfClose() {
        if (!isRefused) {
          super.onHalfClose();
        }
      }
    };
  }

  /** Does not visit the elements of a list that exceeds the limit by itself. */
  private static int countElements(Object value) {
    return switch (value) {
      case List<?> list when list.size() > MAXIMUM_ELEMENT_COUNT -> list.size();
      case List<?> list -> list.stream().mapToInt(RequestLimiter::countElements).sum();
      case Message message ->
          1
              + message.getUnknownFields().getSerializedSize()
              + countElements(List.copyOf(message.getAllFields().values()));
      default -> 1;
    };
  }
}

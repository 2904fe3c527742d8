package org.zinnia.client.grpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicBoolean;

/** Parses the responses of a channel with a {@link BoundedParser}. */
public final class ResponseLimiter implements ClientInterceptor {
  private static final Status FAILURE =
      Status.INTERNAL.withDescription("the response cannot be parsed");

  @Override
  public <RequestT, ResponseT> ClientCall<RequestT, ResponseT> interceptCall(
      MethodDescriptor<RequestT, ResponseT> method, CallOptions options, Channel next) {
    MethodDescriptor.Marshaller<ResponseT> marshaller =
        BoundedParser.createResponseParser(method)
            .createMarshaller(method.getResponseMarshaller(), FAILURE);
    ClientCall<RequestT, ResponseT> call =
        next.newCall(method.toBuilder(method.getRequestMarshaller(), marshaller).build(), options);
    return method.getType().serverSendsOneMessage() ? new UnaryCall<>(call) : call;
  }

  /** gRPC would parse as many responses to a unary call as are requested. */
  private static final class UnaryCall<RequestT, ResponseT>
      extends ForwardingClientCall.SimpleForwardingClientCall<RequestT, ResponseT> {
    private final AtomicBoolean isRequested = new AtomicBoolean();

    UnaryCall(ClientCall<RequestT, ResponseT> call) {
      super(call);
    }

    @Override
    public void request(int messageCount) {
      if (!isRequested.getAndSet(true)) {
        super.request(1);
      }
    }
  }
}

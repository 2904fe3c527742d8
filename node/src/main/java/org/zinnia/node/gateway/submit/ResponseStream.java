package org.zinnia.node.gateway.submit;

import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import org.zinnia.client.grpc.Wire;

/** The transport of a {@link SubmitSession}. */
public interface ResponseStream {
  void requestMessages(int count);

  /** Returns false while responses wait for the caller to read. */
  boolean isReady();

  void sendResponse(Wire.SubmitResponse response);

  void closeStream(Status status);

  /** A call on the general gRPC server. */
  record Observed(ServerCallStreamObserver<Wire.SubmitResponse> observer)
      implements ResponseStream {
    @Override
    public void requestMessages(int count) {
      observer.request(count);
    }

    @Override
    public boolean isReady() {
      return observer.isReady();
    }

    @Override
    public void sendResponse(Wire.SubmitResponse response) {
      observer.onNext(response);
    }

    @Override
    public void closeStream(Status status) {
      if (status.isOk()) {
        observer.onCompleted();
      } else {
        observer.onError(status.asRuntimeException());
      }
    }
  }
}

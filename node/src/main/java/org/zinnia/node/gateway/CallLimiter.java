package org.zinnia.node.gateway;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.grpc.ForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import org.zinnia.node.gateway.common.CallerIdentity;

/**
 * Limits the open calls of each party. A call counts from its headers until its response is
 * written, because gRPC buffers both an incomplete request and an unread response. Submit streams
 * have their own limits. Thread-safe.
 */
final class CallLimiter implements ServerInterceptor {
  /** For each party and method. */
  static final int MAXIMUM_CALL_COUNT = 256;

  /** For all calls without a token. Beyond it each address keeps its guaranteed calls. */
  private static final int MAXIMUM_ANONYMOUS_COUNT = 512;

  private static final int GUARANTEED_CALL_COUNT = 4;

  private record Key(String party, String method, boolean isAnonymous) {}

  private final Multiset<Key> openCalls = HashMultiset.create();
  private int anonymousCount;

  @Override
  public <RequestT, ResponseT> ServerCall.Listener<RequestT> interceptCall(
      ServerCall<RequestT, ResponseT> call,
      Metadata headers,
      ServerCallHandler<RequestT, ResponseT> next) {
    if (!call.getMethodDescriptor().getType().clientSendsOneMessage()) {
      return next.startCall(call, headers);
    }
    CallerIdentity caller = CallerIdentity.getCurrent();
    Key key =
        new Key(
            caller.getParty(),
            call.getMethodDescriptor().getFullMethodName(),
            caller.principal() == null);
    if (!tryOpenCall(key)) {
      call.close(
          Status.RESOURCE_EXHAUSTED.withDescription(key.party + " has too many open calls; retry"),
          new Metadata());
      return new ServerCall.Listener<>() {};
    }
    // gRPC ends every call with exactly one of these two.
    return new ForwardingServerCallListener.SimpleForwardingServerCallListener<>(
        next.startCall(call, headers)) {
      @Override
      public void onCancel() {
        closeCall(key);
        super.onCancel();
      }

      @Override
      public void onComplete() {
        closeCall(key);
        super.onComplete();
      }
    };
  }

  private synchronized boolean tryOpenCall(Key key) {
    boolean isTotalReached = key.isAnonymous && anonymousCount >= MAXIMUM_ANONYMOUS_COUNT;
    if (openCalls.count(key) >= (isTotalReached ? GUARANTEED_CALL_COUNT : MAXIMUM_CALL_COUNT)) {
      return false;
    }
    openCalls.add(key);
    anonymousCount += key.isAnonymous ? 1 : 0;
    return true;
  }

  private synchronized void closeCall(Key key) {
    openCalls.remove(key);
    anonymousCount -= key.isAnonymous ? 1 : 0;
  }
}

package org.zinnia.node.gateway;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.function.LongSupplier;
import org.zinnia.node.gateway.common.FairPool;

/**
 * Limits the open calls of each party, and the bytes that gRPC and the handlers hold for all. A
 * call counts from its headers until its response is written. I/O thread only.
 */
final class CallLimiter {
  /** For each party and method. The number of submit streams has its own limit. */
  static final int MAXIMUM_CALL_COUNT = 256;

  /** For all calls without a token. Beyond it each address keeps its guaranteed calls. */
  private static final int MAXIMUM_ANONYMOUS_COUNT = 512;

  private static final int GUARANTEED_CALL_COUNT = 4;

  private record Scope(String party, String method) {
    Scope(GuardedCall<?, ?> call) {
      this(call.caller.getParty(), call.getMethodDescriptor().getFullMethodName());
    }
  }

  private final FairPool<GuardedCall<?, ?>> calls = createPool(() -> MAXIMUM_CALL_COUNT);
  private final FairPool<GuardedCall<?, ?>> streamBytes;
  private final FairPool<GuardedCall<?, ?>> requestBytes;
  private final FairPool<GuardedCall<?, ?>> responseBytes;
  private final SetMultimap<Scope, GuardedCall<?, ?>> anonymousCalls = HashMultimap.create();

  /**
   * {@code memoryBytes} is the heap without the state. The direct memory has at least that limit.
   * {@code callMemoryBytes} is the base for what is held in the heap.
   */
  CallLimiter(LongSupplier memoryBytes, LongSupplier callMemoryBytes) {
    streamBytes = createPool(() -> memoryBytes.getAsLong() / 8);
    requestBytes = createPool(() -> callMemoryBytes.getAsLong() / 8);
    responseBytes = createPool(() -> callMemoryBytes.getAsLong() / 4);
  }

  void addCall(GuardedCall<?, ?> call) {
    if (!call.hasSingleRequest()) {
      return;
    }
    Scope scope = new Scope(call);
    if (call.caller.principal() == null) {
      if (anonymousCalls.size() >= MAXIMUM_ANONYMOUS_COUNT
          && anonymousCalls.get(scope).size() >= GUARANTEED_CALL_COUNT) {
        call.evictCall("open calls");
        return;
      }
      anonymousCalls.put(scope, call);
    }
    calls
        .putHolder(call, scope, call.caller.getOwner(), 1)
        .forEach(evicted -> evicted.evictCall("open calls"));
  }

  void setRequestBytes(GuardedCall<?, ?> call, long byteCount) {
    (call.hasSingleRequest() ? requestBytes : streamBytes)
        .putHolder(call, call.caller.getOwner(), byteCount)
        .forEach(evicted -> evicted.evictCall("buffered request bytes"));
  }

  void setResponseBytes(GuardedCall<?, ?> call, long byteCount) {
    responseBytes
        .putHolder(call, call.caller.getOwner(), byteCount)
        .forEach(evicted -> evicted.evictCall("incomplete or unread response bytes"));
  }

  void removeCall(GuardedCall<?, ?> call) {
    anonymousCalls.remove(new Scope(call), call);
    calls.removeHolder(call);
    streamBytes.removeHolder(call);
    requestBytes.removeHolder(call);
    responseBytes.removeHolder(call);
  }

  private static FairPool<GuardedCall<?, ?>> createPool(LongSupplier capacity) {
    return new FairPool<>(capacity, FairPool.TieBreak.EVICT_REQUESTER);
  }
}

package org.zinnia.transport.api;

import java.util.concurrent.atomic.LongAdder;

/** Totals since the node started. Thread-safe. */
public final class TransportCounters {
  public final LongAdder sentFrames = new LongAdder();
  public final LongAdder sentBytes = new LongAdder();
  public final LongAdder socketWrites = new LongAdder();
  public final LongAdder droppedFrames = new LongAdder();
  public final LongAdder receivedFrames = new LongAdder();
  public final LongAdder receivedBytes = new LongAdder();
  public final LongAdder receiveRounds = new LongAdder();
  public final LongAdder malformedFrames = new LongAdder();
  public final LongAdder failedHandshakes = new LongAdder();
  public final LongAdder disconnections = new LongAdder();
  public final LongAdder refusedObservers = new LongAdder();
}

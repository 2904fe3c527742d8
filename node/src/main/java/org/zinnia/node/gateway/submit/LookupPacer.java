package org.zinnia.node.gateway.submit;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends the answers to lookups at a rate that leaves no queue on the uplink. After a long fork they
 * are a gigabyte on hundreds of TCP connections, which would displace the votes and the batches.
 * See journal/receipts-after-a-fork.md. Intake thread only.
 */
final class LookupPacer {
  static final long TICK_MILLIS = 10;

  /** A quarter of a gigabit uplink. Neither feeds nor faulty peers can lower the rate further. */
  static final long MINIMUM_BYTES_PER_MILLISECOND = 32_000;

  private static final long UPDATE_INTERVAL_MILLIS = 100;
  private static final long INCREASE_BYTES_PER_MILLISECOND = 1_000;
  private static final int DECREASE_DIVISOR = 8;

  /** The longest delay of a tick that the next one makes up for. */
  private static final long MAXIMUM_BURST_MILLIS = 50;

  /** The sweep waits while the queue would take this long. */
  private static final long MAXIMUM_QUEUE_MILLIS = 500;

  interface Environment {
    long getTimeMillis();

    /** Returns whether the replica's packets wait in a queue on its uplink. */
    boolean isUplinkFull();

    /** Returns whether the gateways of {@code bank} are assumed not to use the uplink. */
    boolean isLocalBank(int bank);

    /** Runs {@code task} on the intake thread after {@link #TICK_MILLIS}. */
    void scheduleTick(Runnable task);
  }

  private record Message(long byteCount, Runnable send) {}

  private final Environment environment;
  private final Queue<Message> messages = new ArrayDeque<>();
  private long queuedBytes;
  private long bytesPerMillisecond = MINIMUM_BYTES_PER_MILLISECOND;

  /** What may be sent now. It is negative after a message that was larger. */
  private long creditBytes;

  private long creditMillis;
  private long nextUpdateMillis = Long.MIN_VALUE;
  private boolean isScheduled;

  LookupPacer(Environment environment) {
    this.environment = environment;
    creditMillis = environment.getTimeMillis() - MAXIMUM_BURST_MILLIS;
  }

  /** Runs {@code send} now, or in a later task. Those for other banks keep their order. */
  void addMessage(int bank, long byteCount, Runnable send) {
    if (environment.isLocalBank(bank)) {
      send.run();
      return;
    }
    messages.add(new Message(byteCount, send));
    queuedBytes += byteCount;
    if (!isScheduled) {
      sendMessages();
    }
  }

  boolean isFull() {
    return queuedBytes > MAXIMUM_QUEUE_MILLIS * bytesPerMillisecond;
  }

  long getBytesPerMillisecond() {
    return bytesPerMillisecond;
  }

  private void sendMessages() {
    long nowMillis = environment.getTimeMillis();
    creditBytes =
        Math.min(
            creditBytes + (nowMillis - creditMillis) * bytesPerMillisecond,
            MAXIMUM_BURST_MILLIS * bytesPerMillisecond);
    creditMillis = nowMillis;
    while (creditBytes > 0 && !messages.isEmpty()) {
      Message message = messages.remove();
      queuedBytes -= message.byteCount;
      creditBytes -= message.byteCount;
      message.send.run();
    }
    if (!messages.isEmpty()) {
      isScheduled = true;
      environment.scheduleTick(this::runTick);
    }
  }

  /** Ticks run only while the rate is the limit, so an unused rate does not grow. */
  private void runTick() {
    isScheduled = false;
    long nowMillis = environment.getTimeMillis();
    if (nowMillis >= nextUpdateMillis) {
      nextUpdateMillis = nowMillis + UPDATE_INTERVAL_MILLIS;
      bytesPerMillisecond =
          environment.isUplinkFull()
              ? Math.max(
                  bytesPerMillisecond - bytesPerMillisecond / DECREASE_DIVISOR,
                  MINIMUM_BYTES_PER_MILLISECOND)
              : bytesPerMillisecond + INCREASE_BYTES_PER_MILLISECOND;
    }
    sendMessages();
  }
}

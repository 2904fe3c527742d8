package org.zinnia.io;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Polls the sockets when the loop's next timer is due, if that is soon, instead of waiting on them.
 * A packet then wakes no thread, and each round handles many connections with warm caches.
 */
final class DeferringIoHandler implements IoHandler {
  private final IoHandler delegate;
  private final long maximumDeferralNanos;
  private final long pollIntervalNanos;
  private final boolean defersTasks;
  private long nextPollNanos = System.nanoTime();
  private volatile @Nullable Thread parkedThread;

  /**
   * @param pollIntervalNanos for how long after a poll that found input the sockets are not awaited
   * @param defersTasks whether a task from another thread also waits
   */
  DeferringIoHandler(
      IoHandler delegate, long maximumDeferralNanos, long pollIntervalNanos, boolean defersTasks) {
    this.pollIntervalNanos = pollIntervalNanos;
    this.delegate = delegate;
    this.maximumDeferralNanos = maximumDeferralNanos;
    this.defersTasks = defersTasks;
  }

  @Override
  public int run(IoHandlerContext context) {
    // Published before canBlock reads the task queue, so that no wake-up is lost.
    parkedThread = Thread.currentThread();
    long delayNanos;
    while (context.canBlock() && (delayNanos = computeDelayNanos(context)) > 0) {
      LockSupport.parkNanos(delayNanos);
    }
    parkedThread = null;
    int handledCount = delegate.run(context);
    if (handledCount > 0) {
      nextPollNanos = System.nanoTime() + pollIntervalNanos;
    }
    return handledCount;
  }

  private long computeDelayNanos(IoHandlerContext context) {
    long nowNanos = System.nanoTime();
    long timerNanos = context.deadlineNanos() == -1 ? Long.MAX_VALUE : context.delayNanos(nowNanos);
    return timerNanos <= maximumDeferralNanos ? timerNanos : nextPollNanos - nowNanos;
  }

  @Override
  public void wakeup() {
    Thread thread = parkedThread;
    if (thread == null) {
      delegate.wakeup();
    } else if (!defersTasks) {
      LockSupport.unpark(thread);
    }
  }

  @Override
  public void initialize() {
    delegate.initialize();
  }

  @Override
  public void prepareToDestroy() {
    delegate.prepareToDestroy();
  }

  @Override
  public void destroy() {
    delegate.destroy();
  }

  @Override
  public IoRegistration register(IoHandle handle) throws Exception {
    return delegate.register(handle);
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> handleType) {
    return delegate.isCompatible(handleType);
  }
}

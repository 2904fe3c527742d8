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
  private final boolean defersTasks;
  private volatile @Nullable Thread parkedThread;

  /** With {@code defersTasks}, a task from another thread also waits for the timer. */
  DeferringIoHandler(IoHandler delegate, long maximumDeferralNanos, boolean defersTasks) {
    this.delegate = delegate;
    this.maximumDeferralNanos = maximumDeferralNanos;
    this.defersTasks = defersTasks;
  }

  @Override
  public int run(IoHandlerContext context) {
    long deadlineNanos = context.deadlineNanos();
    if (deadlineNanos != -1 && context.delayNanos(System.nanoTime()) <= maximumDeferralNanos) {
      // Published before canBlock reads the task queue, so that no wake-up is lost.
      parkedThread = Thread.currentThread();
      while (context.canBlock()) {
        LockSupport.parkNanos(context.delayNanos(System.nanoTime()));
      }
      parkedThread = null;
    }
    return delegate.run(context);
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

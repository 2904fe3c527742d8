package org.zinnia.pkcs11;

import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Initializes a module again after a failure of its device, which some modules do not find again
 * otherwise. That ends all sessions, and their handles can be reused, so each initialization is a
 * new generation. Thread-safe.
 */
final class ModuleLifecycle {
  /** Limits how often a failed token interrupts the sessions of the module's other tokens. */
  private static final long RESET_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  interface Operation<T> {
    T runInGeneration(long generation) throws IOException;
  }

  /** PKCS#11 leaves C_Finalize undefined while another thread is in a call. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final Cryptoki module;

  /** False if other code in this process initialized the module, and so may have sessions. */
  private final boolean isOwner;

  private long generation;
  private long nextResetNanos = System.nanoTime();

  ModuleLifecycle(Cryptoki module) throws CryptokiException {
    this.module = module;
    isOwner = module.initializeModule();
  }

  private <T> T runOperation(Operation<T> operation) throws IOException {
    lock.readLock().lock();
    try {
      return operation.runInGeneration(generation);
    } finally {
      lock.readLock().unlock();
    }
  }

  /** Runs {@code operation} within one generation, and after a failure once more in a new one. */
  <T> T runWithReset(Operation<T> operation) throws IOException {
    try {
      return runOperation(operation);
    } catch (IOException exception) {
      if (!isOwner || !claimReset() || !resetModule()) {
        throw exception;
      }
      return runOperation(operation);
    }
  }

  private synchronized boolean claimReset() {
    boolean isDue = System.nanoTime() - nextResetNanos >= 0;
    if (isDue) {
      nextResetNanos = System.nanoTime() + RESET_INTERVAL_NANOS;
    }
    return isDue;
  }

  /** Returns false if a call is still running, which must not block those to other tokens. */
  private boolean resetModule() throws CryptokiException {
    try {
      if (!lock.writeLock().tryLock(RESET_INTERVAL_NANOS / 2, TimeUnit.NANOSECONDS)) {
        return false;
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
    try {
      generation++;
      module.finalizeModule();
      module.initializeModule();
      return true;
    } finally {
      lock.writeLock().unlock();
    }
  }
}

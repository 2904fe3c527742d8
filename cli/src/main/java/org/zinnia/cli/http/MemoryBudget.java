package org.zinnia.cli.http;

import java.util.concurrent.atomic.AtomicLong;

/** Bounds the memory of large bodies, of their processing and of their responses. Thread-safe. */
final class MemoryBudget {
  private final long capacityBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  /** The part of the budget that one request holds until its response is written. */
  final class Reservation {
    private long reservedBytes;

    /** Throws 413 if {@code bytes} exceeds the capacity, and 503 if it is in use. */
    synchronized void requireBytes(long bytes) {
      if (bytes > capacityBytes) {
        throw new ProblemException(
            413,
            "the request needs %d MiB of the gateway's budget of %d MiB; split it, or raise -Xmx in ZINNIA_JAVA_OPTS"
                .formatted(bytes >> 20, capacityBytes >> 20));
      }
      long increase = bytes - reservedBytes;
      if (increase <= 0) {
        return;
      }
      long previous =
          usedBytes.getAndUpdate(used -> used + increase > capacityBytes ? used : used + increase);
      if (previous + increase > capacityBytes) {
        throw ProblemException.ofUnavailability("other requests use the gateway's memory");
      }
      reservedBytes = bytes;
    }

    /** Accounts for memory that is already allocated, so it can exceed the capacity. */
    synchronized void setBytes(long bytes) {
      if (bytes != reservedBytes) {
        usedBytes.addAndGet(bytes - reservedBytes);
        reservedBytes = bytes;
      }
    }
  }

  MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  Reservation createReservation() {
    return new Reservation();
  }

  long getUsedBytes() {
    return usedBytes.get();
  }
}

package org.zinnia.ledger.api;

import org.jspecify.annotations.Nullable;

/** The result of a read whose answer depends on the difference between "no" and "not known". */
public sealed interface StoreRead<T> {
  /** Why a value cannot be read now. */
  enum Cause {
    /** A wrong checksum, a truncated or deleted file, or an I/O error. */
    DAMAGED,
    /** The replica has not fetched that part of the history yet. */
    NOT_BACKFILLED,
    /** The archive is not mounted, does not answer, or returns wrong data. */
    ARCHIVE_MISSING
  }

  record Present<T>(T value) implements StoreRead<T> {}

  /** The store is intact where the value would be, and does not hold it. */
  record Absent<T>() implements StoreRead<T> {}

  /** The value may exist. The replica repairs the store, and the reader must refuse until then. */
  record Unavailable<T>(Cause cause, String description) implements StoreRead<T> {}

  /** Returns null only if the value is absent. Throws {@link DataUnavailableException}. */
  default @Nullable T getIfPresent() {
    return switch (this) {
      case Present<T>(T value) -> value;
      case Absent<T> _ -> null;
      case Unavailable<T>(Cause _, String description) ->
          throw new DataUnavailableException(description);
    };
  }
}

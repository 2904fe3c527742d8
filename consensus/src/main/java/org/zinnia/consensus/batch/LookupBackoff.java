package org.zinnia.consensus.batch;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.StoreRead;

/**
 * Delays the lookups in the payment index after one has failed. Without it, a lasting I/O error
 * would keep the core and a worker in a loop. The replica's next tick ends the delay.
 */
public final class LookupBackoff {
  private static final long DELAY_MILLIS = 200;

  private final Environment environment;
  private long retryMillis = Long.MIN_VALUE;

  public LookupBackoff(Environment environment) {
    this.environment = environment;
  }

  public boolean isWaiting() {
    return environment.getTimeMillis() < retryMillis;
  }

  /** Returns the lookup of {@code read}, or starts the delay and returns null. */
  public @Nullable BatchLookup recordRead(StoreRead<BatchLookup> read) {
    if (read instanceof StoreRead.Present<BatchLookup>(BatchLookup lookup)) {
      return lookup;
    }
    retryMillis = environment.getTimeMillis() + DELAY_MILLIS;
    return null;
  }
}

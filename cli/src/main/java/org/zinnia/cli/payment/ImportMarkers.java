package org.zinnia.cli.payment;

import java.util.UUID;
import org.zinnia.client.read.LostKeyFinder;

/** The idempotency keys that 'zinnia journal import' cancels, so that later commands find them. */
public final class ImportMarkers {
  /** A finished import cancels this key last. */
  public static final String FINISHED_KEY = LostKeyFinder.IMPORT_MARKER_KEY;

  private ImportMarkers() {}

  /** Returns the key which says that an old release refuses every transaction with {@code uetr}. */
  public static String createFailedUetrKey(UUID uetr) {
    return "zinnia:failed-uetr:" + uetr;
  }
}

package org.zinnia.cli.payment;

import java.time.Instant;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Horizon;

/** Reads how much the ledger may have forgotten. */
public final class LedgerHorizon {
  private LedgerHorizon() {}

  /** Asks no replica about a recent order. Throws {@link UnavailableException}. */
  public static boolean isExpired(QueryClient queries, Instant createdAt) {
    long createdMillis = createdAt.toEpochMilli();
    return KeyReuse.canBeExpired(createdMillis, System.currentTimeMillis())
        && fetchHorizon(queries).isExpired(createdMillis);
  }

  /** Returns the verified horizon of the last final block. Throws {@link UnavailableException}. */
  public static Horizon fetchHorizon(QueryClient queries) {
    long height = queries.findFinalHeight();
    if (height == 0) {
      return Horizon.ZERO;
    }
    BlockHeader header = queries.getFinalHeader(height);
    if (header == null) {
      throw new UnavailableException("no replica proves the final block at height " + height);
    }
    return header.getHorizon();
  }
}

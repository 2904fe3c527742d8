package org.zinnia.client.read;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Horizon;

/**
 * Finds the horizon before the last move up to {@code header}. The ledger has forgotten nothing
 * above it in that block. No header names it, so this searches the final headers for the move.
 */
record PreviousHorizonSearch(HedgedCalls calls, BlockHeader header) {
  /** Fails with {@link UnavailableException}. Runs on the caller's loop. */
  CompletableFuture<Horizon> findHorizon() {
    return calls
        .findFirstAnswer(
            bank -> searchHeights(bank, header.getHorizon().height() - 1, null, header.height()))
        .exceptionally(
            failure -> {
              throw new UnavailableException(
                  "no replica proves the final headers before height " + header.height());
            });
  }

  /**
   * The move is above {@code lowHeight} and at most at {@code highHeight}. It is usually recent, so
   * the distance from {@code header} doubles until it is passed.
   *
   * @param lowHorizon that of {@code lowHeight}, or null if it has not been read
   */
  private CompletableFuture<Horizon> searchHeights(
      int bank, long lowHeight, @Nullable Horizon lowHorizon, long highHeight) {
    if (highHeight - lowHeight <= 1) {
      return CompletableFuture.completedFuture(
          lowHorizon == null ? header.getHorizon() : lowHorizon);
    }
    long height = Math.max((lowHeight + highHeight) >>> 1, 2 * highHeight - header.height() - 1);
    return calls
        .requestFinalHeader(bank, height)
        .thenComposeAsync(
            probed ->
                probed.getHorizon().height() < header.getHorizon().height()
                    ? searchHeights(bank, height, probed.getHorizon(), highHeight)
                    : searchHeights(bank, lowHeight, lowHorizon, height),
            calls.caller().getLoop());
  }
}

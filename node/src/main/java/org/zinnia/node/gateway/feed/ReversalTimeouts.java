package org.zinnia.node.gateway.feed;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.protocol.hash.Digest;

/** Since when a replica has lacked the reversals for each cursor, across calls. Thread-safe. */
public final class ReversalTimeouts {
  /** Ample time to fetch a presented certificate's blocks and to extract its proofs. */
  private static final long TIMEOUT_MILLIS = 30_000;

  private static final int MAXIMUM_CURSORS_PER_BANK = 256;

  private record CursorKey(long height, @Nullable Digest hash) {}

  private final Map<Integer, Map<CursorKey, Long>> startMillisByBank = new HashMap<>();

  /** Returns whether the first refusal of {@code position} is older than the timeout. */
  synchronized boolean recordRefusal(int bank, FeedCursor.Position position, long nowMillis) {
    long startMillis =
        startMillisByBank
            .computeIfAbsent(bank, _ -> new BoundedMap<>(MAXIMUM_CURSORS_PER_BANK))
            .computeIfAbsent(new CursorKey(position.height(), position.hash()), _ -> nowMillis);
    return nowMillis - startMillis >= TIMEOUT_MILLIS;
  }
}

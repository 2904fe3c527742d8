package org.zinnia.history.feed;

import org.jspecify.annotations.Nullable;

/**
 * The results in one surviving block under the keys of displaced entries.
 *
 * @param displacedIndexes for each leaf, the index in {@link BlockReversals#entries} of the entry
 *     that has the same content and outcome; null if these results differ from the displaced ones
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record CurrentResults(BlockEvents results, int @Nullable [] displacedIndexes) {}

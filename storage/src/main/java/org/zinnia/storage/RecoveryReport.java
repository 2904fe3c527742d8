package org.zinnia.storage;

import org.jspecify.annotations.Nullable;

/**
 * What opening a store found in the part of the log that no index table covers.
 *
 * @param discardedBytes the length of the log after its valid prefix; 0 after a clean shutdown
 * @param corruption the location of damage to synced data, or null if only a torn tail was dropped
 */
public record RecoveryReport(long discardedBytes, @Nullable String corruption) {}

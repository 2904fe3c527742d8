package org.zinnia.promises.run;

import java.nio.file.Path;
import java.util.List;

/**
 * The parameters of a run.
 *
 * @param busyRate the orders a second of one library host, for about half of the time
 * @param retentionSeconds 0 keeps the default retention
 */
public record RunOptions(
    long seed,
    Path directory,
    int replicaCount,
    String wan,
    List<FaultKind> faults,
    int busyRate,
    int retentionSeconds) {}

package org.zinnia.simulator;

import java.util.Arrays;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.simulator.invariant.HistoryCoverage;
import org.zinnia.simulator.invariant.Invariant;
import org.zinnia.simulator.invariant.InvariantViolation;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Trace;

/**
 * What one seeded run did.
 *
 * @param attack the fork mode that was tried, "twins" or "none"
 * @param coverage how often each fault, action of a client and outcome occurred
 * @param dispositions the counts of displaced receipts, or null if writes did not resume
 * @param report the violation with its stack trace and the final statuses; empty if there is none
 */
public record RunResult(
    ClusterOptions options,
    String attack,
    Map<String, Long> coverage,
    boolean hasForked,
    boolean hasNeededWaiver,
    int epochChangeCount,
    int savedCount,
    @Nullable Map<Disposition, Integer> dispositions,
    long simulatedMillis,
    long eventCount,
    @Nullable InvariantViolation violation,
    String report) {

  public static RunResult executeRun(
      ClusterOptions options, Trace.Level traceLevel, Consumer<String> traceOutput) {
    Simulation simulation = new Simulation(options, traceLevel, traceOutput);
    Cluster cluster = simulation.getCluster();
    RandomScenario scenario = new RandomScenario(simulation);
    Map<Disposition, Integer> dispositions = null;
    InvariantViolation violation = null;
    try {
      dispositions = scenario.runScript();
      HistoryCoverage.countEvents(cluster);
    } catch (InvariantViolation broken) {
      violation = broken;
    } catch (RuntimeException | StackOverflowError exception) {
      violation =
          new InvariantViolation(
              Invariant.REPLICA_DOES_NOT_FAIL,
              cluster.getActiveHost() + " threw " + exception,
              exception);
    }
    return new RunResult(
        options,
        scenario.getAttack(),
        cluster.getCoverage().getCounts(),
        simulation.getMonitor().hasForked(),
        simulation.hasNeededWaiver(),
        simulation.getMonitor().getEpochChangeCount(),
        cluster.listReceipts().size(),
        dispositions,
        simulation.getTimeMillis(),
        cluster.getScheduler().getEventCount(),
        violation,
        violation == null ? "" : formatReport(simulation, violation));
  }

  /** Returns the command that repeats this run. */
  public String formatCommand() {
    return "zinnia-testbed simulate --seed %d --replicas %d --malicious %d --trace"
        .formatted(options.seed(), options.replicaCount(), options.malicious().size());
  }

  private static String formatReport(Simulation simulation, InvariantViolation violation) {
    Throwable cause = violation.getCause();
    // After an exception the replica's state can be inconsistent, so its status is not read.
    return violation.getMessage()
        + (cause == null
            ? simulation.formatStatuses()
            : Arrays.stream(cause.getStackTrace())
                .limit(15)
                .map(frame -> "\n  at " + frame)
                .collect(Collectors.joining()));
  }
}

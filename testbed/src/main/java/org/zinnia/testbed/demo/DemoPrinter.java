package org.zinnia.testbed.demo;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.run.ProgressPrinter;
import org.zinnia.testbed.run.RunObserver;
import org.zinnia.testbed.run.RunProgress;
import org.zinnia.testbed.scenario.Event;

/** Explains the events of the demo, and what the honest replicas report in response. */
public final class DemoPrinter implements RunObserver {
  private final Consumer<String> output;
  private final ProgressPrinter progressPrinter;
  private boolean hasSeenConflict;
  private boolean hasSeenRecovery;
  private int stepCount;

  public DemoPrinter(Consumer<String> output) {
    this.output = output;
    progressPrinter = new ProgressPrinter(line -> output.accept("   " + line), false);
  }

  public synchronized void printStep(String title, String... explanation) {
    output.accept("");
    output.accept(++stepCount + ". " + title);
    Arrays.stream(explanation).forEach(line -> output.accept("   " + line));
  }

  @Override
  public synchronized void onPhase(String description) {
    progressPrinter.onPhase(description);
  }

  @Override
  public void onEvent(Event event) {
    if (event instanceof Event.Fork fork) {
      printStep(
          fork.malicious().size() + " replicas turn malicious; the protocol tolerates 10",
          "Malicious: " + fork.malicious(),
          "They split the honest replicas into groups of %d and %d, and sign a different history"
              .formatted(fork.sides().get(0).size(), fork.sides().get(1).size()),
          "with each. Gateways on both sides get valid receipts, and nothing looks wrong.");
    } else if (event instanceof Event.Heal) {
      printStep(
          "The two groups hear each other again",
          "The malicious replicas go silent and do not help with the recovery.");
    }
  }

  @Override
  public synchronized void onProgress(RunProgress progress) {
    List<StatusSample> statuses = progress.statuses();
    if (!hasSeenConflict
        && statuses.stream().anyMatch(status -> status.isFrozen() || status.epoch() > 0)) {
      hasSeenConflict = true;
      printStep(
          "The honest replicas find conflicting certificates",
          "They refuse writes, mark reads as stale, extract signed proof and agree on one history.");
    }
    if (!hasSeenRecovery
        && !statuses.isEmpty()
        && statuses.stream().allMatch(status -> status.isHealthy() && status.epoch() > 0)) {
      hasSeenRecovery = true;
      BankSet members = statuses.getFirst().members();
      printStep(
          "Writes resume with " + members.size() + " replicas",
          "Excluded with proof: " + DemoScenario.MALICIOUS.subtract(members),
          "The transfers of the displaced branch have been replayed. The gateways send their backlog.");
    }
    progressPrinter.onProgress(progress);
  }
}

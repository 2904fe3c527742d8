package org.zinnia.testbed.run;

import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.scenario.Event;

/** Prints each phase and event, and a status line every five seconds or when the states change. */
public final class ProgressPrinter implements RunObserver {
  private static final double INTERVAL_SECONDS = 4.5;

  private final Consumer<String> output;
  private final boolean showsErrors;
  private double lastSeconds = Double.NEGATIVE_INFINITY;
  private Set<ReplicaState> lastStates = Set.of();

  /** {@code showsErrors} adds the most common reason why gateways are waiting. */
  public ProgressPrinter(Consumer<String> output, boolean showsErrors) {
    this.showsErrors = showsErrors;
    this.output = output;
  }

  @Override
  public void onPhase(String description) {
    output.accept(description + ".");
  }

  @Override
  public void onEvent(Event event) {
    output.accept("Event: " + event.formatDescription());
  }

  @Override
  public void onProgress(RunProgress progress) {
    Set<ReplicaState> states =
        progress.statuses().stream().map(StatusSample::state).collect(Collectors.toSet());
    if (progress.seconds() - lastSeconds >= INTERVAL_SECONDS || !states.equals(lastStates)) {
      lastSeconds = progress.seconds();
      lastStates = states;
      output.accept(
          progress.formatLine()
              + (!showsErrors || progress.commonError().isEmpty()
                  ? ""
                  : "  [" + progress.commonError() + "]"));
    }
  }
}

package org.zinnia.testbed.check;

import org.zinnia.testbed.scenario.Scenario;

/** The phases of a run: warm-up, the measured load, and the drain. */
public record RunWindow(
    long startMicros, long warmupEndMicros, long loadEndMicros, long finishMicros) {
  public boolean isMeasured(long timeMicros) {
    return timeMicros >= warmupEndMicros && timeMicros < loadEndMicros;
  }

  public double getMeasuredSeconds() {
    return (double) (loadEndMicros - warmupEndMicros) / 1e6;
  }

  /** Converts to the time axis of scenario events. */
  public double toEventSeconds(long timeMicros) {
    return (double) (timeMicros - warmupEndMicros) / 1e6;
  }

  public long toMicros(Scenario.TimedEvent event) {
    return warmupEndMicros + Math.round(event.atSeconds() * 1e6);
  }
}

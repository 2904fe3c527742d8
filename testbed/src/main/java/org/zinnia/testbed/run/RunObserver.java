package org.zinnia.testbed.run;

import org.zinnia.testbed.scenario.Event;

/** Receives the progress of a run. Methods can be called on different threads. */
public interface RunObserver {
  /** {@code description} is a sentence without its period. */
  void onPhase(String description);

  void onEvent(Event event);

  /** Called about once a second while the load runs or drains. */
  void onProgress(RunProgress progress);
}

package org.zinnia.testbed.load;

import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;
import org.zinnia.testbed.scenario.TransferRequest;

/** The generated rows of one file, which are all due at once. */
final class FileWorkload implements Workload {
  private final Event.SendFile file;
  private final long offsetMicros;
  private final TransferSampler sampler;
  private int createdCount;

  FileWorkload(Scenario scenario, Event.SendFile file, long offsetMicros) {
    this.file = file;
    this.offsetMicros = offsetMicros;
    sampler =
        new TransferSampler(
            scenario.shape(),
            scenario.load(),
            new SplittableRandom(scenario.load().seed() + offsetMicros + file.gateway()));
  }

  @Override
  public @Nullable TransferRequest createNextRequest() {
    return createdCount++ < file.rowCount()
        ? sampler.sampleRequest(offsetMicros, file.gateway())
        : null;
  }

  @Override
  public boolean isBulk() {
    return file.rowCount() > LoadProfile.MAXIMUM_INTERACTIVE_ROW_COUNT;
  }
}

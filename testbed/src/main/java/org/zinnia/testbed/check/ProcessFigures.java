package org.zinnia.testbed.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.zinnia.testbed.record.JsonLines;
import org.zinnia.testbed.record.UsageSample;
import org.zinnia.testbed.record.UsageSample.ThreadGroupCpu;

/** What one replica or load shard used between the end of the warm-up and the end of the load. */
public record ProcessFigures(int index, List<UsageSample> samples) {
  static ProcessFigures readFile(int index, Path file, RunWindow window) throws IOException {
    return new ProcessFigures(
        index,
        JsonLines.readValues(file, UsageSample.class).stream()
            .filter(sample -> window.isMeasured(sample.timeMicros() - sample.durationMicros() / 2))
            .toList());
  }

  public Set<String> listThreadGroups() {
    return samples.stream()
        .flatMap(sample -> sample.threadGroups().keySet().stream())
        .collect(Collectors.toSet());
  }

  public double computeCores() {
    return listThreadGroups().stream().mapToDouble(this::computeCores).sum();
  }

  public double computeCores(String group) {
    return computeMean(sample -> getGroup(sample, group).totalMicros());
  }

  /** A value near 1 shows a saturated thread. */
  public double computeBusiestThreadCores(String group) {
    return computeMean(sample -> getGroup(sample, group).busiestThreadMicros());
  }

  /** Returns the mean of {@code counter} in each microsecond in which the process existed. */
  public double computeMean(ToLongFunction<UsageSample> counter) {
    return (double) samples.stream().mapToLong(counter).sum()
        / (double) Math.max(1, samples.stream().mapToLong(UsageSample::durationMicros).sum());
  }

  public long sumGcPauseMillis() {
    return samples.stream().mapToLong(UsageSample::gcPauseMillis).sum();
  }

  public long findLongestGcPauseMillis() {
    return samples.stream().mapToLong(UsageSample::longestGcPauseMillis).max().orElse(0);
  }

  private static ThreadGroupCpu getGroup(UsageSample sample, String group) {
    return sample.threadGroups().getOrDefault(group, ThreadGroupCpu.IDLE);
  }
}

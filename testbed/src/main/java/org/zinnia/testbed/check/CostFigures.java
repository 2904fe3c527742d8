package org.zinnia.testbed.check;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.zinnia.testbed.record.ChainExport;
import org.zinnia.testbed.record.ExportedBlock;
import org.zinnia.testbed.record.TrafficRecord;

/** Sums what the measured part of a run has cost. */
final class CostFigures {
  private final CheckInput input;
  private final RunWindow window;
  private long evidenceBytes;
  private long signedEntryCount;
  private long signedResultCount;
  private long groupCount;

  CostFigures(CheckInput input, RunWindow window) {
    this.input = input;
    this.window = window;
  }

  void addProofs(ChainExport chain) {
    evidenceBytes += chain.getAllProofs().stream().mapToInt(proof -> proof.encode().length).sum();
  }

  void addBlock(ExportedBlock block) {
    if (window.isMeasured(block.header().timestampMillis() * 1000)) {
      evidenceBytes += block.evidenceBytes();
      signedEntryCount += block.signedEntryCount();
      signedResultCount += block.groupCount() > 0 ? block.results().size() : 0;
      groupCount += block.groupCount();
    }
  }

  private List<ProcessFigures> readUsage(int[] indexes, IntFunction<Path> getFile)
      throws IOException {
    List<ProcessFigures> processes = new ArrayList<>();
    for (int index : indexes) {
      processes.add(ProcessFigures.readFile(index, getFile.apply(index), window));
    }
    processes.removeIf(process -> process.samples().isEmpty());
    return processes;
  }

  CheckResult.Cost computeCost(GatewayLog log, List<StatusTimeline> honestTimelines)
      throws IOException {
    return new CheckResult.Cost(
        honestTimelines.stream()
            .mapToLong(
                timeline ->
                    timeline.sumIncrease(
                        sample -> sample.usage().cpuMicros(),
                        window.warmupEndMicros(),
                        window.loadEndMicros()))
            .filter(cpuMicros -> cpuMicros > 0)
            .average()
            .orElse(0),
        log.getCpuMicros(),
        honestTimelines.stream()
            .flatMap(timeline -> timeline.getSamples().stream())
            .mapToLong(sample -> sample.usage().peakResidentBytes())
            .max()
            .orElse(0),
        evidenceBytes,
        (double) signedEntryCount / (double) Math.max(1, groupCount),
        (double) signedEntryCount / (double) Math.max(1, signedResultCount),
        readUsage(input.getHonestReplicas().toArray(), input.records()::getUsageFile),
        readUsage(
            log.getStarts().stream()
                .mapToInt(TrafficRecord.Started::shardIndex)
                .distinct()
                .sorted()
                .toArray(),
            input.records()::getShardUsageFile));
  }
}

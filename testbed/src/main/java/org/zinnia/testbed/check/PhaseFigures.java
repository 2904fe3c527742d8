package org.zinnia.testbed.check;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.testbed.record.BlockTrace;
import org.zinnia.testbed.record.JsonLines;

/** The honest replicas' traces of the measured blocks, joined with the gateways' records. */
public record PhaseFigures(List<TracedBlock> blocks, List<TracedTransfer> transfers) {
  /** The intervals between the times that {@link #traceTransfer} lists. */
  public static final List<String> TRANSFER_PHASES =
      List.of(
          "admission",
          "batch_sent",
          "selected",
          "proposed",
          "received",
          "executed",
          "synced",
          "prepared",
          "committed",
          "receipt");

  /** {@code leader} is the trace of the replica that proposed the block. */
  public record TracedBlock(BlockTrace leader, SortedMap<Integer, BlockTrace> tracesByReplica) {}

  /**
   * A sample that stands for {@code weight} transfers of the origin {@code replica}.
   *
   * @param phaseMicros the duration of each of {@link #TRANSFER_PHASES}
   */
  public record TracedTransfer(int replica, int weight, long[] phaseMicros) {}

  static PhaseFigures computeFigures(CheckInput input, RunWindow window, TransferTable table)
      throws IOException {
    Map<Long, SortedMap<Integer, BlockTrace>> tracesByHeight = new TreeMap<>();
    for (int replica : input.getHonestReplicas().toArray()) {
      for (BlockTrace trace :
          JsonLines.readValues(input.records().getTraceFile(replica), BlockTrace.class)) {
        // After a fork, the last commit of a height is the one that counts.
        tracesByHeight.computeIfAbsent(trace.height(), _ -> new TreeMap<>()).put(replica, trace);
      }
    }
    List<TracedBlock> blocks = new ArrayList<>();
    List<TracedTransfer> transfers = new ArrayList<>();
    for (SortedMap<Integer, BlockTrace> traces : tracesByHeight.values()) {
      BlockTrace leader = findLeader(traces);
      if (leader == null) {
        continue;
      }
      if (window.isMeasured(leader.getMicros(BlockStep.SELECTED))) {
        blocks.add(new TracedBlock(leader, traces));
      }
      traces.forEach(
          (replica, origin) -> {
            for (BlockTrace.Sample sample : origin.samples()) {
              TransferTable.Row row = table.findTransfer(sample.gateway(), sample.orderNumber());
              if (row != null
                  && row.getHeight() == origin.height()
                  && row.getSavedMicros() != 0
                  && window.isMeasured(row.getSentMicros())) {
                transfers.add(
                    new TracedTransfer(
                        replica, sample.entryCount(), traceTransfer(row, sample, leader, origin)));
              }
            }
          });
    }
    return new PhaseFigures(blocks, transfers);
  }

  private static @Nullable BlockTrace findLeader(Map<Integer, BlockTrace> traces) {
    return traces.values().stream()
        .filter(trace -> trace.hasStep(BlockStep.SELECTED) && !trace.hasStep(BlockStep.RECEIVED))
        .findFirst()
        .orElse(null);
  }

  /** The durations are not negative and sum to the latency, whatever the machines' clock errors. */
  private static long[] traceTransfer(
      TransferTable.Row row, BlockTrace.Sample sample, BlockTrace leader, BlockTrace origin) {
    long[] endMicros = {
      sample.admissionMicros(),
      sample.batchMicros(),
      leader.getMicros(BlockStep.SELECTED),
      leader.getMicros(BlockStep.PREPARE_SENT),
      origin.getMicros(BlockStep.RECEIVED),
      origin.getMicros(BlockStep.EXECUTED),
      origin.getMicros(BlockStep.PREPARE_SENT),
      origin.getMicros(BlockStep.PREPARED),
      origin.getMicros(BlockStep.COMMITTED),
      row.getSavedMicros()
    };
    long[] phaseMicros = new long[endMicros.length];
    long timeMicros = row.getSentMicros();
    for (int phase = 0; phase < endMicros.length; phase++) {
      phaseMicros[phase] =
          Math.max(0, Math.min(endMicros[phase], row.getSavedMicros()) - timeMicros);
      timeMicros += phaseMicros[phase];
    }
    return phaseMicros;
  }
}

package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.testbed.record.TrafficRecord;

/** The first saved and the first final receipt that any gateway verified for each block. */
final class FirstReceipts {
  private final Map<BlockId, TrafficRecord.Saved> anyReceipts = new HashMap<>();
  private final Map<BlockId, TrafficRecord.Saved> finalReceipts = new HashMap<>();

  void addReceipt(TrafficRecord.Saved saved) {
    anyReceipts.merge(saved.block().id(), saved, FirstReceipts::selectEarlier);
    if (saved.block().isFinal()) {
      finalReceipts.merge(saved.block().id(), saved, FirstReceipts::selectEarlier);
    }
  }

  TrafficRecord.@Nullable Saved findReceipt(BlockId block, boolean mustBeFinal) {
    return (mustBeFinal ? finalReceipts : anyReceipts).get(block);
  }

  List<TrafficRecord.Saved> listReceipts() {
    List<TrafficRecord.Saved> receipts = new ArrayList<>(anyReceipts.values());
    receipts.addAll(finalReceipts.values());
    return receipts;
  }

  /** Returns the time of each first receipt that came before those of all higher blocks. */
  List<Long> listProgressMicros() {
    List<TrafficRecord.Saved> receipts = new ArrayList<>(anyReceipts.values());
    receipts.sort(
        Comparator.comparingInt((TrafficRecord.Saved saved) -> -saved.block().epoch())
            .thenComparingLong(saved -> -saved.block().id().height())
            .thenComparingLong(TrafficRecord.Saved::timeMicros));
    List<Long> times = new ArrayList<>();
    for (TrafficRecord.Saved saved : receipts) {
      if (times.isEmpty() || saved.timeMicros() < times.getLast()) {
        times.add(saved.timeMicros());
      }
    }
    return times;
  }

  private static TrafficRecord.Saved selectEarlier(
      TrafficRecord.Saved first, TrafficRecord.Saved second) {
    return first.timeMicros() <= second.timeMicros() ? first : second;
  }
}

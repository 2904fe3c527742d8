package org.zinnia.simulator.adversary;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Group;

/** The first groups of payment ids that a replica has received, for batches that repeat them. */
final class RepeatedGroups {
  private final List<Group> groups = new ArrayList<>();
  private int epoch;
  private int entryCount;

  void observeBatch(Batch batch) {
    if (batch.getEpoch() > epoch) {
      epoch = batch.getEpoch();
      groups.clear();
      entryCount = 0;
    }
    for (int group = 0;
        group < batch.getGroupCount() && entryCount < Batch.MAXIMUM_ENTRY_COUNT;
        group++) {
      int start = batch.getGroupStart(group);
      if (!batch.hasSequence(start) && batch.getEntryEpoch(start) == epoch) {
        groups.add(batch.getGroup(group));
        entryCount += batch.getGroupSize(group);
      }
    }
  }

  /**
   * Returns the group of {@code junk}, which makes the digest new, and then recorded groups up to
   * {@code maximumEntryCount} entries in all.
   */
  Batch createBatch(Batch junk, int maximumEntryCount) {
    List<Group> selected = new ArrayList<>(List.of(junk.getGroup(0)));
    int remainingCount = maximumEntryCount - 1;
    for (Group group : Iterables.cycle(groups)) {
      remainingCount -= group.items().size();
      if (remainingCount < 0) {
        break;
      }
      selected.add(group);
    }
    return Batch.of(junk.getEpoch(), junk.getOrigin(), selected);
  }
}

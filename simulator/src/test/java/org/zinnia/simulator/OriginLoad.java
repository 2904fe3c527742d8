package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;

/** One origin that offers valid entries at a fixed rate. Only an honest one obeys its window. */
public final class OriginLoad {
  private static final int POLL_MILLIS = 10;
  private static final int INTERVAL_MILLIS = 40;
  private static final int BATCH_GROUP_COUNT = 512;
  private static final int BATCH_ENTRY_COUNT = 1_280;

  private final Simulation simulation;
  private final Host host;
  private final int groupSize;
  private final Map<Digest, Long> submissionMillis = new HashMap<>();
  private final List<Long> latenciesMillis = new ArrayList<>();
  private int entriesPerSecond;
  private double waitingCount;
  private long nextId;
  private long readHeight;
  private long submittedCount;
  private long committedCount;

  /** Starts the load, which runs while the simulation does. */
  public OriginLoad(Simulation simulation, int bank, int entriesPerSecond, int groupSize) {
    this.simulation = simulation;
    this.entriesPerSecond = entriesPerSecond;
    this.groupSize = groupSize;
    host = simulation.getHost(bank);
    scheduleStep(bank * POLL_MILLIS);
  }

  public void setRate(int nextEntriesPerSecond) {
    entriesPerSecond = nextEntriesPerSecond;
  }

  public void resetCounts() {
    submittedCount = 0;
    committedCount = 0;
    latenciesMillis.clear();
  }

  public long getSubmittedCount() {
    return submittedCount;
  }

  public long getCommittedCount() {
    return committedCount;
  }

  /** Returns the times from each batch's submission to its commit at the origin, sorted. */
  public List<Long> listLatenciesMillis() {
    return latenciesMillis.stream().sorted(Comparator.naturalOrder()).toList();
  }

  private void scheduleStep(long elapsedMillis) {
    simulation
        .getCluster()
        .getScheduler()
        .scheduleAfter(
            POLL_MILLIS,
            () -> {
              readCommittedBlocks();
              waitingCount += entriesPerSecond * POLL_MILLIS / 1_000.0;
              if (elapsedMillis % INTERVAL_MILLIS == 0 && host.isResponsive()) {
                submitBatches();
              }
              scheduleStep(elapsedMillis + POLL_MILLIS);
            });
  }

  private void submitBatches() {
    int capacity =
        host.isMalicious() ? Integer.MAX_VALUE : host.getReplica().getSubmissionCapacity();
    int groupCount = (int) Math.min(waitingCount, capacity) / groupSize;
    int batchLimit = Math.min(BATCH_GROUP_COUNT, BATCH_ENTRY_COUNT / groupSize);
    for (; groupCount > 0; groupCount -= batchLimit) {
      List<Group> groups =
          Stream.generate(this::createGroup).limit(Math.min(groupCount, batchLimit)).toList();
      Batch batch = Batch.of(0, host.getBank(), groups);
      host.getReplica().getGatewayKeys().checkSignatures(batch);
      host.callReplica(
          replica -> {
            if (replica.submitBatch(batch)) {
              submissionMillis.put(batch.getDigest(), simulation.getTimeMillis());
              waitingCount -= batch.getEntryCount();
              submittedCount += batch.getEntryCount();
            }
          });
    }
  }

  private Group createGroup() {
    List<Group.Item> items =
        Stream.generate(() -> new EntryId(1L + host.getBank(), nextId++))
            .limit(groupSize)
            .map(id -> new Group.Item(id, new Operation.Cancel()))
            .toList();
    return GroupSigner.signGroup(host, Ids.createGatewayId(0, 1), items);
  }

  private void readCommittedBlocks() {
    FullBlock block;
    while ((block = host.getDisk().getCommittedBlock(readHeight + 1)) != null) {
      readHeight++;
      for (Batch batch : block.batches()) {
        Long startMillis = submissionMillis.remove(batch.getDigest());
        if (startMillis != null) {
          latenciesMillis.add(simulation.getTimeMillis() - startMillis);
          committedCount += batch.getEntryCount();
        }
      }
    }
  }
}

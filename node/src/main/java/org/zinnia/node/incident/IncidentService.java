package org.zinnia.node.incident;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.incident.Timeline;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Records and describes the epoch changes. An incident's id is the epoch that it closes. */
public final class IncidentService implements AutoCloseable {
  private final ReplicaHost host;
  private final ExecutorService timelineExecutor = createExecutor("zinnia-timeline");
  private final ExecutorService summaryExecutor = createExecutor("zinnia-incident");
  private final SummaryCache summaries;
  private final BranchRegistry branches;

  /** {@code syncStorage} makes the chain store's writes durable, on any thread. */
  public IncidentService(ReplicaHost host, Runnable syncStorage) {
    this.host = host;
    branches = new BranchRegistry(new ChainAccess(host));
    summaries = new SummaryCache(host, summaryExecutor);
    host.getCoreLoop()
        .submit(() -> host.addListener(new TimelineRecorder(host, timelineExecutor, syncStorage)))
        .syncUninterruptibly();
  }

  /** Returns the incidents, oldest first, without the parts that take time to compute. */
  public ObjectNode describeIncidents() {
    ChainHead head = host.getHead();
    ObjectNode json = JsonNodeFactory.instance.objectNode();
    ArrayNode incidents = json.putArray("incidents");
    for (int epoch = 0; hasIncident(head, epoch); epoch++) {
      incidents.add(createView(head, epoch).describeOverview());
    }
    return json;
  }

  /** Returns null if {@code epoch} is neither closed nor closing. Starts to compute the summary. */
  public @Nullable ObjectNode describeIncident(int epoch) {
    ChainHead head = host.getHead();
    return hasIncident(head, epoch)
        ? createView(head, epoch)
            .describeDetails(summaries.requestSummary(head, branches.listBranches(head), epoch))
        : null;
  }

  /** Returns null if {@code epoch} has no incident, or if this node has no seat and so no bank. */
  public @Nullable ReversalExport createReversalExport(int epoch) {
    Integer bank = host.findLocalSeat(host.getStatus());
    return bank != null && hasIncident(host.getHead(), epoch)
        ? new ReversalExport(host, epoch, bank)
        : null;
  }

  /** Call before the replica stops, because queued writes need its core thread. */
  @Override
  public void close() {
    summaryExecutor.close();
    timelineExecutor.close();
  }

  private boolean hasIncident(ChainHead head, int epoch) {
    return epoch < head.history().getEpoch()
        || (epoch == head.history().getEpoch()
            && epoch == TimelineRecorder.findRecoveringEpoch(host.getStatus()));
  }

  private IncidentJson createView(ChainHead head, int epoch) {
    ChainStore store = host.getStore();
    return new IncidentJson(
        epoch,
        head,
        host.getStatus(),
        store,
        Timeline.load(store, epoch),
        branches.listBranches(head));
  }

  /** Tasks that arrive after the shutdown are dropped. */
  private static ExecutorService createExecutor(String name) {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.MINUTES,
        new ArrayBlockingQueue<>(1 << 12),
        new DefaultThreadFactory(name, true),
        new ThreadPoolExecutor.DiscardPolicy());
  }
}

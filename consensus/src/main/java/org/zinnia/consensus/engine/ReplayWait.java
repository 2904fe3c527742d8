package org.zinnia.consensus.engine;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.PeerTable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.protocol.committee.Committee;

/**
 * The wait during a replay. Each heartbeat states up to which height its sender has derived replay
 * blocks, and a block is due once a quorum has. So the leader is not blamed while replicas
 * reconcile, and cannot pace the replay at one block for each deadline.
 */
public final class ReplayWait {
  /**
   * The uncommitted replay blocks that can be due. Each replica holds up to 5 MB for one until it
   * commits, and takes as many as its heap allows.
   */
  public static final int WINDOW_BLOCK_COUNT = 48;

  private final ReplicaContext context;

  /** When the blocks up to each height became due. */
  private final NavigableMap<Long, Long> dueMillisByHeight = new TreeMap<>();

  public ReplayWait(ReplicaContext context) {
    this.context = context;
  }

  /**
   * Returns since when the block above {@code committedHeight} is due, or {@code Long.MAX_VALUE}.
   */
  public long pollWaitStartMillis(long committedHeight, long ownDerivedHeight) {
    PeerTable peers = context.getPeers();
    Committee committee = context.getCommittee();
    long[] heights =
        Arrays.stream(committee.getBanks().toArray())
            .mapToLong(bank -> bank == peers.getOwnBank() ? ownDerivedHeight : findHeight(bank))
            .sorted()
            .toArray();
    long dueHeight = heights[heights.length - committee.getQuorum()];
    if (dueMillisByHeight.ceilingKey(dueHeight) == null) {
      dueMillisByHeight.put(dueHeight, context.getTimeMillis());
    }
    dueMillisByHeight.headMap(committedHeight, true).clear();
    return dueMillisByHeight.isEmpty() ? Long.MAX_VALUE : dueMillisByHeight.firstEntry().getValue();
  }

  private long findHeight(int bank) {
    return context.getPeers().getConnectedPeers(bank).stream()
        .map(Peer::getState)
        .filter(state -> state != null && state.epoch() == context.getEpoch())
        .mapToLong(Heartbeat.State::derivedHeight)
        .max()
        .orElse(0);
  }
}

package org.zinnia.consensus.engine;

import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.committee.BankSet;

/**
 * The wait for the first commit after a quorum is reachable again. The proposals and votes of a
 * broken connection are lost, and no batch starts a wait, because replicas refuse batches until
 * that commit. Only a new view then continues the chain.
 */
final class QuorumReturn {
  private enum State {
    /** No commit is awaited. */
    CONNECTED,
    INTERRUPTED,
    RETURNED
  }

  private final ReplicaContext context;
  private final InstanceChain chain;
  private State state;
  private long returnMillis;
  private long returnHeight;

  /** A restart breaks every connection. */
  QuorumReturn(ReplicaContext context, InstanceChain chain) {
    this.context = context;
    this.chain = chain;
    state = hasCommittedBlock() ? State.INTERRUPTED : State.CONNECTED;
  }

  /** Call this periodically. */
  void updateState(InstanceRules rules) {
    BankSet reachable = rules.activeSeats().filter(context.getPeers()::isReachable);
    if (!rules.signerRule().isSufficient(reachable)) {
      state = hasCommittedBlock() ? State.INTERRUPTED : State.CONNECTED;
    } else if (state == State.INTERRUPTED) {
      state = State.RETURNED;
      returnMillis = context.getTimeMillis();
      returnHeight = chain.getCommittedHeight();
    }
  }

  /** The next leader starts its view on the new connections. */
  void beginTerm() {
    state = state == State.RETURNED ? State.CONNECTED : state;
  }

  /** Returns when the quorum returned, or {@code Long.MAX_VALUE} if no commit is awaited. */
  long getWaitStartMillis() {
    return state == State.RETURNED && chain.getCommittedHeight() == returnHeight
        ? returnMillis
        : Long.MAX_VALUE;
  }

  private boolean hasCommittedBlock() {
    return chain.getCommittedHeight() > chain.getStartId().height();
  }
}

package org.zinnia.consensus;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage.ReadIndexRequest;
import org.zinnia.consensus.message.GossipMessage.ReadIndexResponse;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.Committee;

/**
 * Confirms that the committed chain contains every block that was saved before a read arrived.
 *
 * <p>A quorum has locked each saved block. So any quorum that answers afterwards has a correct seat
 * whose lock is that block or a descendant, or that has frozen the epoch and does not answer. An
 * answer counts once the chain has reached its height, so a false height only excludes its sender.
 * Each epoch starts without locks, and its starting block covers what the earlier ones have saved.
 */
final class ReadIndex {
  /** The reads that arrive within this time share one round. */
  private static final long ROUND_INTERVAL_MILLIS = 20;

  /** Covers a change of leader, and is below the 5 s timeout of a client's call. */
  private static final long TIMEOUT_MILLIS = 3_000;

  /**
   * @param lockHeights by seat, the lowest height that it has answered with
   */
  private record Round(
      long nonce,
      int epoch,
      long deadlineMillis,
      List<Consumer<Boolean>> callbacks,
      Map<Integer, Long> lockHeights,
      IntervalTimer requestTimer) {}

  private final ReplicaContext context;
  private final Signer signer;
  private final Committer committer;

  /** The oldest first. The interval and the timeout bound their number. */
  private final List<Round> rounds = new ArrayList<>();

  private final List<Consumer<Boolean>> queuedCallbacks = new ArrayList<>();
  private long nextRoundMillis = Long.MIN_VALUE;

  ReadIndex(ReplicaContext context, Signer signer, Committer committer) {
    this.context = context;
    this.signer = signer;
    this.committer = committer;
  }

  /** A read never joins a round that has begun, whose answers can be older than the read. */
  void addRead(Consumer<Boolean> callback) {
    queuedCallbacks.add(callback);
  }

  void onRequest(Peer peer, ReadIndexRequest request) {
    if (isLockKnown()) {
      context
          .getPeers()
          .send(peer, new ReadIndexResponse(request.nonce(), context.getEpoch(), getLockHeight()));
    }
  }

  void onResponse(Peer peer, ReadIndexResponse response) {
    for (Round round : rounds) {
      if (round.nonce == response.nonce() && round.epoch == response.epoch()) {
        round.lockHeights.merge(peer.getBank(), response.lockHeight(), Math::min);
      }
    }
  }

  /**
   * Call this after the head is published. Returns when to call it again at the latest.
   *
   * @param isActive if false, the replica marks or refuses its reads anyway, so none waits
   */
  long runTasks(boolean isActive) {
    long nowMillis = context.getTimeMillis();
    if (!queuedCallbacks.isEmpty() && (nowMillis >= nextRoundMillis || !isActive)) {
      beginRound(nowMillis);
    }
    for (int index = rounds.size() - 1; index >= 0; index--) {
      Round round = rounds.get(index);
      boolean isOpen = isActive && round.epoch == context.getEpoch();
      boolean isConfirmed = isOpen && isConfirmed(round);
      if (isConfirmed || !isOpen || nowMillis >= round.deadlineMillis) {
        completeRounds(index + 1, isConfirmed);
        break;
      }
    }
    // A request can be lost with its connection, and a locked block can be abandoned.
    if (!rounds.isEmpty() && rounds.getLast().requestTimer.tryRestart(nowMillis)) {
      sendRequest(rounds.getLast());
    }
    return queuedCallbacks.isEmpty() ? Long.MAX_VALUE : nextRoundMillis;
  }

  private void beginRound(long nowMillis) {
    nextRoundMillis = nowMillis + ROUND_INTERVAL_MILLIS;
    rounds.add(
        new Round(
            context.getEnvironment().createNonce(),
            context.getEpoch(),
            nowMillis + TIMEOUT_MILLIS,
            List.copyOf(queuedCallbacks),
            new HashMap<>(),
            new IntervalTimer(context.getConfig().gossipIntervalMillis())));
    queuedCallbacks.clear();
  }

  private void sendRequest(Round round) {
    context.getPeers().broadcast(new ReadIndexRequest(round.nonce));
    if (isLockKnown()) {
      round.lockHeights.merge(context.getPeers().getOwnBank(), getLockHeight(), Math::min);
    }
  }

  /** A round that is confirmed also confirms the earlier ones. */
  private void completeRounds(int roundCount, boolean isConfirmed) {
    List<Round> completed = List.copyOf(rounds.subList(0, roundCount));
    rounds.subList(0, roundCount).clear();
    completed.forEach(round -> round.callbacks.forEach(callback -> callback.accept(isConfirmed)));
  }

  /**
   * Receipts end at the commit certificate. In a catch-up, and at the start of an epoch, that is
   * below the committed tip.
   */
  private boolean isConfirmed(Round round) {
    Certificate committed = committer.getCertificate();
    long height = committed == null ? 0 : committed.getRank().height();
    Committee committee = context.getCommittee();
    return height >= context.getHistory().getStartHeader(context.getEpoch()).height()
        && committee.isSufficient(
            committee
                .getBanks()
                .filter(bank -> round.lockHeights.getOrDefault(bank, Long.MAX_VALUE) <= height));
  }

  /** False after a freeze, and while the signer state is lost or may be old. */
  private boolean isLockKnown() {
    return signer.canSign(context.getEpoch(), Instance.MAIN);
  }

  private long getLockHeight() {
    return signer.getState().main().getLockRank().height();
  }
}

package org.zinnia.node.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.incident.JsonDocuments;
import org.zinnia.history.incident.Timeline;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;

/**
 * Turns the replica's events into timelines. The core thread only notes the time; {@code executor},
 * which has one thread, reads and writes the store.
 */
final class TimelineRecorder implements ReplicaListener {
  private static final Logger LOG = LoggerFactory.getLogger(TimelineRecorder.class);

  private final ReplicaHost host;
  private final Executor executor;
  private final Runnable syncStorage;
  private ChainHead lastHead;
  private @Nullable Long pendingRollbackHeight;

  /** Call on the core thread. */
  TimelineRecorder(ReplicaHost host, Executor executor, Runnable syncStorage) {
    this.host = host;
    this.executor = executor;
    this.syncStorage = syncStorage;
    lastHead = host.getHead();
    ReplicaStatus status = host.getStatus();
    if (status.recovery() != null) {
      recordEvent(
          findRecoveringEpoch(status),
          Timeline.Kind.RESTARTED,
          "This replica restarted during the epoch change.");
    }
    onStatusChanged(status);
  }

  /** Returns the epoch that the recovery in {@code status} closes. */
  static int findRecoveringEpoch(ReplicaStatus status) {
    ReplicaStatus.Recovery recovery = status.recovery();
    boolean isUndecided =
        recovery != null && recovery.phase().compareTo(ReplicaStatus.Phase.DECIDING) <= 0;
    return isUndecided ? status.epoch() : status.epoch() - 1;
  }

  @Override
  public void onHeadChanged(ChainHead head) {
    ChainHead previous = lastHead;
    lastHead = head;
    EpochHistory history = head.history();
    if (!head.proofs().equals(previous.proofs())) {
      Set<PublicKey> knownKeys = Proof.collectKeys(previous.proofs());
      head.proofs().forEach(proof -> recordProof(proof, history, knownKeys));
    }
    for (int epoch = previous.history().getEpoch(); epoch < history.getEpoch(); epoch++) {
      recordEvent(
          epoch,
          Timeline.Kind.DECIDED,
          "Epoch %d extends height %d, with %d seats."
              .formatted(
                  epoch + 1,
                  history.getStartHeader(epoch + 1).height(),
                  history.getCommittee(epoch + 1).getSize()));
    }
    if (pendingRollbackHeight != null) {
      recordEvent(
          history.getEpoch() - 1,
          Timeline.Kind.ROLLED_BACK,
          "This replica undid its blocks above height " + pendingRollbackHeight + ".");
      pendingRollbackHeight = null;
    }
  }

  /** The head with the decision may be announced only after the rollback, so the event waits. */
  @Override
  public void onRolledBack(long height) {
    pendingRollbackHeight = height;
  }

  @Override
  public void onStatusChanged(ReplicaStatus status) {
    int epoch = findRecoveringEpoch(status);
    ReplicaStatus.Recovery recovery = status.recovery();
    if (recovery == null) {
      if (status.isWritable()) {
        recordEvent(
            epoch,
            Timeline.Kind.WRITES_RESUMED,
            "This replica accepts writes again, at height " + status.committedTip().height() + ".");
      }
      return;
    }
    if (epoch == status.epoch()) {
      recordEvent(epoch, Timeline.Kind.FROZEN, "Writes stopped. " + status.reason());
    }
    switch (recovery.phase()) {
      case DECIDING ->
          recordEvent(
              epoch,
              Timeline.Kind.REPORTS_SUFFICIENT,
              recovery.signers().size() + " replicas have reported their branches.");
      case REPLAYING ->
          recordEvent(
              epoch, Timeline.Kind.REPLAY_STARTED, "Displaced entries execute before any new one.");
      case REPORTING, RECONCILING -> {}
    }
  }

  /** Names only the keys that are not in {@code knownKeys}, and adds them to it. */
  private void recordProof(Proof proof, EpochHistory history, Set<PublicKey> knownKeys) {
    List<Integer> banks = new ArrayList<>();
    for (Culprit culprit : Culprit.listAll(List.of(proof), history)) {
      if (knownKeys.add(culprit.key())) {
        banks.add(culprit.bank());
      }
    }
    if (!banks.isEmpty()) {
      String subject =
          banks.size() == 1
              ? "The key of bank " + banks.getFirst()
              : "The keys of banks " + banks + " each";
      recordEvent(
          proof.first().epoch(),
          Timeline.Kind.PROOF_OBTAINED,
          subject + " signed two contradictory statements.");
    }
  }

  private void recordEvent(int epoch, Timeline.Kind kind, String detail) {
    if (epoch >= 0) {
      Timeline.Event event = new Timeline.Event(System.currentTimeMillis(), kind, detail);
      executor.execute(() -> saveEvent(epoch, event));
    }
  }

  private void saveEvent(int epoch, Timeline.Event event) {
    try {
      Timeline stored = Timeline.load(host.getStore(), epoch);
      Timeline extended = stored.addEvent(event);
      if (!extended.equals(stored)) {
        host.saveDocument(Timeline.getDocumentName(epoch), JsonDocuments.encode(extended)).join();
        // A frozen replica may not sync for a long time.
        syncStorage.run();
      }
    } catch (RuntimeException exception) {
      LOG.atWarn()
          .addKeyValue("epoch", epoch)
          .addKeyValue("event", event.kind())
          .addKeyValue("reason", exception)
          .log("cannot save a timeline event");
    }
  }
}

package org.zinnia.node.gateway.submit;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.gateway.common.FairPool;
import org.zinnia.node.gateway.common.HorizonProver;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Ids;

/**
 * The open submit streams, and the responses that are being collected for them. Intake thread only.
 */
final class SessionTable {
  private static final ThrottledLog LOG = new ThrottledLog(SessionTable.class);
  private static final int MAXIMUM_SESSION_COUNT = 16_384;

  /**
   * A new stream replaces the oldest, which may belong to a connection that died unnoticed. Many
   * processes can share a key, and a busy one has a stream to each replica.
   */
  private static final int MAXIMUM_SESSIONS_PER_GATEWAY = 256;

  private static final long MAXIMUM_SESSION_UNREAD_BYTES = 32 << 20;

  /** Unread responses are in direct memory, whose limit is by default that of the heap. */
  static final long MAXIMUM_TOTAL_UNREAD_BYTES =
      Math.min(256 << 20, Runtime.getRuntime().maxMemory() / 4);

  /** Within this time a pending entry, such as the rotation of the key, gets its answer. */
  private static final int INVALID_KEY_TIMEOUT_SECONDS = 10;

  /** Clients act on answers that are up to 300 ms old, so a replica reports its capacity early. */
  private static final int CAPACITY_MARGIN_DIVISOR = 16;

  private final ReplicaViews views;
  private final Set<SubmitSession> sessions = new LinkedHashSet<>();

  /** In order of arrival. */
  private final Map<Integer, List<SubmitSession>> sessionsByGateway = new LinkedHashMap<>();

  private final List<SubmitSession> answeredSessions = new ArrayList<>();
  private final FairPool<SubmitSession> pool =
      new FairPool<>(MAXIMUM_SESSION_COUNT, FairPool.TieBreak.EVICT_REQUESTER);

  /** Has the bank of each key of {@link #sessionsByGateway}. */
  private final Multiset<Integer> gatewayBanks = HashMultiset.create();

  private final HorizonProver horizonProver = new HorizonProver();
  private final LagReport lag = new LagReport();
  private long uncheckedBytes;
  private int localBank = -1;
  private int capacity = Integer.MAX_VALUE;
  private volatile boolean isAtCapacity;

  SessionTable(ReplicaViews views) {
    this.views = views;
  }

  int getSessionCount() {
    return sessions.size();
  }

  /** Returns the divisor of a gateway's share: the banks share equally, and then their gateways. */
  int countShares(int bank) {
    return gatewayBanks.elementSet().size() * gatewayBanks.count(bank);
  }

  /**
   * Each gateway counts with its newest stream, if that has pending entries. The claims of other
   * banks set the replica's median only while no local gateway counts.
   */
  TurnPolicy createTurnPolicy() {
    Map<Integer, List<Integer>> waitsByBank = new HashMap<>();
    for (List<SubmitSession> siblings : sessionsByGateway.values()) {
      SubmitSession session = siblings.getLast();
      if (session.hasPendingEntries()) {
        waitsByBank
            .computeIfAbsent(session.getPrincipal().getBank(), _ -> new ArrayList<>())
            .add(session.getCallerWaitMillis());
      }
    }
    Map<Integer, Integer> medians =
        Map.copyOf(Maps.transformValues(waitsByBank, SessionTable::computeMedian));
    return new TurnPolicy(
        localBank, medians.getOrDefault(localBank, computeMedian(medians.values())), medians);
  }

  /** Returns the lower median, or 0 without values. */
  private static int computeMedian(Collection<Integer> values) {
    return values.stream().sorted().skip(Math.max(0, values.size() - 1) / 2).findFirst().orElse(0);
  }

  /** Any thread. */
  boolean isAtCapacity() {
    return isAtCapacity;
  }

  /**
   * Marks the streams beyond {@code newCapacity} gateways. Those of {@code newLocalBank} count
   * first and are never marked, and the other gateways count in their order of arrival.
   */
  void updateCapacity(int newLocalBank, int newCapacity) {
    localBank = newLocalBank;
    capacity = newCapacity;
    publishCapacity();
    long gatewayCount = sessionsByGateway.keySet().stream().filter(this::isLocal).count();
    for (Map.Entry<Integer, List<SubmitSession>> gateway : sessionsByGateway.entrySet()) {
      boolean isOverCapacity = !isLocal(gateway.getKey()) && ++gatewayCount > capacity;
      for (SubmitSession session : gateway.getValue()) {
        if (session.isOverCapacity() != isOverCapacity) {
          beginResponse(session).setOverCapacity(isOverCapacity);
        }
      }
    }
  }

  void addSession(SubmitSession session) {

    sessions.add(session);
    List<SubmitSession> siblings =
        sessionsByGateway.computeIfAbsent(
            session.getPrincipal().gatewayId(), _ -> new ArrayList<>());
    if (siblings.isEmpty()) {
      gatewayBanks.add(session.getPrincipal().getBank());
    }
    siblings.add(session);
    publishCapacity();
    session.setOverCapacity(
        sessionsByGateway.size() > capacity && !isLocal(session.getPrincipal().gatewayId()));
    if (siblings.size() > MAXIMUM_SESSIONS_PER_GATEWAY) {
      closeSession(
          siblings.getFirst(),
          Status.ABORTED.withDescription("replaced by a newer stream of the same gateway"));
    }
    for (SubmitSession evicted : pool.putHolder(session, session.getPrincipal().getOwner(), 1)) {
      closeSession(
          evicted,
          Status.RESOURCE_EXHAUSTED.withDescription(
              "the replica has " + MAXIMUM_SESSION_COUNT + " submit streams"));
    }
  }

  void closeSession(SubmitSession session, Status status) {
    session.close(status);
    if (sessions.remove(session)) {
      sessionsByGateway.computeIfPresent(
          session.getPrincipal().gatewayId(),
          (_, siblings) -> siblings.remove(session) && siblings.isEmpty() ? null : siblings);
      pool.removeHolder(session);
      if (!sessionsByGateway.containsKey(session.getPrincipal().gatewayId())) {
        gatewayBanks.remove(session.getPrincipal().getBank());
      }
    }
  }

  /** Returns {@code session}, which the next {@link #sendResponses} will answer. */
  SubmitSession beginResponse(SubmitSession session) {
    if (!session.hasResponse()) {
      session.getResponse();
      answeredSessions.add(session);
    }
    return session;
  }

  void beginAllResponses() {
    sessions.forEach(this::beginResponse);
  }

  /** Tells every stream of a new horizon. */
  void updateHorizon(ChainStore store, ChainHead head) {
    if (horizonProver.updateProof(store, head)) {
      beginAllResponses();
    }
  }

  /** Tells every stream if the wait of the oldest batched entry is long, and has changed. */
  void updateLag(long waitMillis) {
    if (lag.updateLag(waitMillis)) {
      beginAllResponses();
    }
  }

  void sendResponses(ChainHead head, ReplicaState state, boolean holdsEntries) {
    if (answeredSessions.isEmpty()) {
      return;
    }
    Wire.ReplicaView view =
        views.createView(head, state).toBuilder()
            .setHoldsEntries(holdsEntries)
            .setLagMillis(lag.getLagMillis())
            .build();
    List<SubmitSession> answered = List.copyOf(answeredSessions);
    answeredSessions.clear();
    for (SubmitSession session : answered) {
      sendResponse(session, view, head);
    }
    if (uncheckedBytes > MAXIMUM_SESSION_UNREAD_BYTES) {
      closeSlowSessions();
    }
  }

  /** Closes the streams that only waited for their callers to read the last responses. */
  void closeFinishedSessions() {
    sessions.stream()
        .filter(SubmitSession::isFinished)
        .toList()
        .forEach(session -> closeSession(session, Status.OK));
  }

  /** Call this once a second. */
  void closeRevokedSessions(ReplicaHost host) {
    for (SubmitSession session : List.copyOf(sessions)) {
      if (session.recordKeyValidity(session.getPrincipal().isValid(host))
          > INVALID_KEY_TIMEOUT_SECONDS) {
        closeSession(session, Principal.INVALID_KEY);
      }
    }
  }

  /** Closes the streams whose callers leave too much unread, those of the largest party first. */
  void closeSlowSessions() {
    uncheckedBytes = 0;
    FairPool<SubmitSession> backlogs =
        new FairPool<>(MAXIMUM_TOTAL_UNREAD_BYTES, FairPool.TieBreak.EVICT_REQUESTER);
    for (SubmitSession session : List.copyOf(sessions)) {
      long byteCount = session.getUnreadBytes();
      List<SubmitSession> evicted =
          byteCount > MAXIMUM_SESSION_UNREAD_BYTES
              ? List.of(session)
              : backlogs.putHolder(session, session.getPrincipal().getOwner(), byteCount);
      for (SubmitSession slow : evicted) {
        closeSession(
            slow,
            Status.RESOURCE_EXHAUSTED.withDescription(
                slow.getUnreadBytes() + " response bytes are unread"));
      }
    }
  }

  private void publishCapacity() {
    isAtCapacity = sessionsByGateway.size() >= capacity - capacity / CAPACITY_MARGIN_DIVISOR;
  }

  private boolean isLocal(int gatewayId) {
    return Ids.getGatewayBank(gatewayId) == localBank;
  }

  /** One stream's failure, such as a lack of direct memory, must not cost another its answer. */
  private void sendResponse(SubmitSession session, Wire.ReplicaView view, ChainHead head) {
    try {
      uncheckedBytes +=
          session.sendResponses(view, head.history(), views, horizonProver.getProof());
      if (session.isFinished()) {
        closeSession(session, Status.OK);
      }
    } catch (RuntimeException | OutOfMemoryError failure) {
      LOG.atWarn().setCause(failure).log("cannot send a response; closing its stream");
      closeSession(
          session, Status.UNAVAILABLE.withDescription("the replica cannot send a response"));
    }
  }
}

package org.zinnia.consensus.context;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;

/** What this replica knows about one other machine. */
public final class Peer {
  /** Invalid messages that a peer may send at once, and the time in which it earns one more. */
  private static final int REJECTION_BURST = 20;

  private static final long REJECTION_INTERVAL_MILLIS = 250;

  /** A rejected message also costs about 40 times the check of each signature that it can hold. */
  private static final long SIGNATURE_COST_MILLIS = 2;

  /** One long message does not silence a peer for minutes. */
  private static final long MAXIMUM_MESSAGE_COST_MILLIS = 20_000;

  private final PublicKey key;
  private final Map<Integer, Vote> newestVotes = new TreeMap<>();
  private final Map<Budget, TokenBucket> buckets = new EnumMap<>(Budget.class);
  private final TokenBucket rejectionBucket =
      new TokenBucket(1_000 * REJECTION_BURST * REJECTION_INTERVAL_MILLIS);

  private Heartbeat.@Nullable State state;
  private int statusEpoch = Integer.MAX_VALUE;
  private long statusMillis = Long.MIN_VALUE;
  private int bank = -1;
  private boolean isConnected;
  private boolean hasDatagramPath;
  private int connectionCount;
  private boolean isQuarantined;
  private long lastMessageMillis;
  private long lastIgnoredMillis = Long.MIN_VALUE / 2;

  Peer(PublicKey key) {
    this.key = key;
  }

  public PublicKey getKey() {
    return key;
  }

  /** Returns the seat that this peer speaks for, or -1 for an observer. */
  public int getBank() {
    return bank;
  }

  /** Changes with each new connection. Messages in flight on the previous one may be lost. */
  public int getConnectionCount() {
    return connectionCount;
  }

  /** Returns the state in the peer's last heartbeat on this connection, or null. */
  public Heartbeat.@Nullable State getState() {
    return state;
  }

  /** Returns whether the peer has said that it fetches whole blocks, and wants no new batches. */
  public boolean isFarBehind() {
    return state != null && state.isFarBehind();
  }

  /** Returns the epoch of the last status on this connection, or the maximum before the first. */
  public int getStatusEpoch() {
    return statusEpoch;
  }

  public long getStatusMillis() {
    return statusMillis;
  }

  /** Notes a status, whose certificates have been applied. */
  public void recordStatus(int epoch, long nowMillis) {
    statusEpoch = epoch;
    statusMillis = nowMillis;
  }

  public void setDatagramPath(boolean isUp) {
    hasDatagramPath = isUp;
  }

  public void setState(Heartbeat.State newState) {
    state = newState;
  }

  /** Keeps the highest vote of each kind and instance, to hand back when the peer restarts. */
  public void recordVote(Vote vote) {
    Statement statement = vote.statement();
    int slot = 2 * statement.kind().ordinal() + statement.instance().ordinal();
    Vote newest = newestVotes.get(slot);
    if (newest == null
        || statement.epoch() > newest.statement().epoch()
        || (statement.epoch() == newest.statement().epoch()
            && newest.statement().rank().isBelow(statement.rank()))) {
      newestVotes.put(slot, vote);
    }
  }

  public List<Vote> getNewestVotes() {
    return List.copyOf(newestVotes.values());
  }

  /** Charges an invalid message to the peer's verification budget. */
  public void recordRejection(long nowMillis) {
    rejectionBucket.chargeCost(1_000 * REJECTION_INTERVAL_MILLIS, nowMillis);
  }

  /** Adds to the last rejection the cost of a message of {@code length} bytes. */
  public void chargeSignatureChecks(int length, long nowMillis) {
    long costMillis =
        Math.min(MAXIMUM_MESSAGE_COST_MILLIS, SIGNATURE_COST_MILLIS * (length / Signature.LENGTH));
    rejectionBucket.chargeCost(1_000 * costMillis, nowMillis);
  }

  /** Notes a message and returns whether to handle it: not from a culprit or beyond the budget. */
  public boolean admitMessage(long nowMillis) {
    if (isQuarantined || rejectionBucket.getLevelMicros(nowMillis) < 0) {
      lastIgnoredMillis = isQuarantined ? lastIgnoredMillis : nowMillis;
      return false;
    }
    lastMessageMillis = nowMillis;
    return true;
  }

  public boolean hasBudget(Budget budget, long nowMillis) {
    return getBucket(budget).getLevelMicros(nowMillis) > 0;
  }

  public void chargeBudget(Budget budget, long unitCount, long nowMillis) {
    getBucket(budget).chargeCost(unitCount * 1_000_000 / budget.unitsPerSecond, nowMillis);
  }

  private TokenBucket getBucket(Budget budget) {
    return buckets.computeIfAbsent(budget, key -> new TokenBucket(key.burstMicros));
  }

  boolean isConnected() {
    return isConnected;
  }

  boolean hasDatagramPath() {
    return hasDatagramPath;
  }

  boolean isQuarantined() {
    return isQuarantined;
  }

  public long getLastMessageMillis() {
    return lastMessageMillis;
  }

  long getLastIgnoredMillis() {
    return lastIgnoredMillis;
  }

  void setConnected(boolean connected, long nowMillis) {
    isConnected = connected;
    state = null;
    statusEpoch = Integer.MAX_VALUE;
    hasDatagramPath = false;
    connectionCount += connected ? 1 : 0;
    lastMessageMillis = nowMillis;
  }

  void setRole(int seat, boolean quarantined) {
    bank = seat;
    isQuarantined = quarantined;
  }
}

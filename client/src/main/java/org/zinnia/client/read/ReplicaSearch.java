package org.zinnia.client.read;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Searches the replicas for the receipts of some keys, and answers each key as soon as it can. One
 * verified receipt answers a key that can have no other. Nothing proves an absence, so an answer
 * without a receipt, or a list that must be complete, takes one more current replica than may be
 * faulty. So does a receipt that the ledger can have forgotten, because its key can have a later
 * use, but those replicas only state their forgotten height. A replica can answer a part of a call,
 * and is then asked for the rest. Runs on the caller's loop.
 *
 * @param <K> an id, a reference or the key of an old entry
 */
public final class ReplicaSearch<K> {
  /**
   * After this time the search asks every replica, because those that it has asked may hang or have
   * many blocks to read.
   */
  private static final long FAN_OUT_DELAY_MILLIS = 1_000;

  /** While other replicas answer keys, one that has failed is asked again after this time. */
  private static final long RETRY_DELAY_MILLIS = 1_000;

  /** The longest time without an answered key. A faulty replica can send parts for hours. */
  private static final long STALL_TIMEOUT_MILLIS = 4 * Caller.CALL_TIMEOUT_MILLIS;

  /** For a slow link, and for a replica of release 0.4.0, which never answers in parts. */
  private static final int TIMEOUT_DIVISOR = 16;

  /**
   * The answer for one key. Without receipts, an honest and current replica has found none.
   *
   * @param bank whose replica has answered last
   * @param height the lowest height that the deciding replicas have searched
   */
  public record Answer(List<Receipt> receipts, int bank, long height) {}

  /**
   * One replica's response, with receipts that are verified and in the history.
   *
   * @param unansweredKeys the keys of the call that the replica has not searched completely
   * @param forgottenHeight the height up to which it has not searched
   */
  record Reply<K>(
      Wire.ReplicaView view,
      Map<K, List<Receipt>> receipts,
      Set<K> unansweredKeys,
      long forgottenHeight) {}

  /**
   * @param banks the banks to ask, best first
   * @param faultBound how many of them may lie
   * @param isCancelled is tested after each call
   */
  record Scope(Caller caller, List<Integer> banks, int faultBound, BooleanSupplier isCancelled) {}

  /**
   * @param listOrder sorts the receipts of a key that can have several; null if it has at most one
   * @param needsRetentionCheck whether that one receipt counts only if the ledger retains it. A
   *     call can then have no keys.
   */
  record Query<K>(
      int maximumCallKeyCount,
      @Nullable Comparator<Receipt> listOrder,
      Predicate<Receipt> needsRetentionCheck,
      BiFunction<Integer, List<K>, CompletableFuture<Reply<K>>> callStarter) {}

  private record Position(long height, int leafIndex) {
    static Position of(Receipt receipt) {
      return new Position(receipt.blockProof().header().height(), receipt.leafIndex());
    }
  }

  private static final class OpenKey {
    final CompletableFuture<Answer> answer = new CompletableFuture<>();

    /** What the replicas have found so far. */
    final Map<Position, Receipt> receipts = new LinkedHashMap<>();

    /** The banks whose current replicas have found no other receipt. */
    final BitSet denyingBanks = new BitSet();

    /** Also has the banks whose stale replicas have answered. */
    final BitSet answeringBanks = new BitSet();

    long height = Long.MAX_VALUE;

    /** The newest receipt that may be forgotten, which is not in {@link #receipts}. */
    @Nullable Receipt oldReceipt;

    /** Returns -1 without {@link #oldReceipt}. */
    long getOldHeight() {
      return oldReceipt == null ? -1 : Position.of(oldReceipt).height;
    }
  }

  /** The calls to one replica, of which one runs at a time. */
  private static final class Session {
    final int bank;
    final int index;
    int callKeyCount;
    boolean isRunning = true;
    long endMillis;

    Session(int bank, int index, int callKeyCount) {
      this.bank = bank;
      this.index = index;
      this.callKeyCount = callKeyCount;
    }
  }

  private final Scope scope;
  private final RuntimeCore runtime;
  private final ClientLoop loop;
  private final Query<K> query;
  private final Map<K, OpenKey> openKeys = new LinkedHashMap<>();
  private final List<Session> sessions = new ArrayList<>();
  private final FailureTally failures = new FailureTally();
  private final RetentionClaims claims;
  private long progressMillis;

  /** Whether a partial reply has answered a key, so that a new search would repeat much work. */
  private boolean hasPartialProgress;

  ReplicaSearch(Scope scope, Query<K> query) {
    this.scope = scope;
    runtime = scope.caller.getRuntime();
    loop = scope.caller.getLoop();
    this.query = query;
    claims = new RetentionClaims(scope.banks.size(), scope.faultBound);
  }

  /** Returns the answer for each of {@code keys}, which fails as {@link FailureTally} decides. */
  List<CompletableFuture<Answer>> start(List<K> keys) {
    List<CompletableFuture<Answer>> answers =
        keys.stream()
            .map(key -> openKeys.computeIfAbsent(key, unused -> new OpenKey()).answer)
            .toList();
    progressMillis = loop.getNowMillis();
    loop.scheduleAt(progressMillis + FAN_OUT_DELAY_MILLIS, () -> startSessions(scope.banks.size()));
    startSessions(query.listOrder == null ? 1 : scope.faultBound + 1);
    return answers;
  }

  private void startSessions(long totalCount) {
    while (!openKeys.isEmpty() && sessions.size() < Math.min(totalCount, scope.banks.size())) {
      int index = sessions.size();
      sessions.add(new Session(scope.banks.get(index), index, query.maximumCallKeyCount));
      startCall(sessions.get(index));
    }
  }

  /**
   * A replica answers the first keys of a call. Each starts at another offset, so that the replicas
   * share the blocks to read, but first come the keys that need only further denials.
   */
  private void startCall(Session session) {
    List<Map.Entry<K, OpenKey>> candidates = new ArrayList<>(openKeys.entrySet());
    Collections.rotate(candidates, -session.index * candidates.size() / scope.banks.size());
    List<K> keys =
        candidates.stream()
            .filter(entry -> needsAnswer(entry.getValue(), session.bank))
            .sorted(Comparator.comparing(entry -> entry.getValue().denyingBanks.isEmpty()))
            .limit(session.callKeyCount)
            .map(Map.Entry::getKey)
            .toList();
    if (keys.isEmpty() && !needsClaim(session.bank)) {
      endSession(session);
      return;
    }
    query
        .callStarter
        .apply(session.bank, keys)
        .whenCompleteAsync((reply, failure) -> finishCall(session, keys, reply, failure), loop);
  }

  private boolean needsAnswer(OpenKey open, int bank) {
    return !open.answeringBanks.get(bank)
        && (open.oldReceipt == null || claims.isDisputed(bank, open.getOldHeight()));
  }

  private boolean needsClaim(int bank) {
    return !claims.hasClaim(bank)
        && openKeys.values().stream().anyMatch(open -> open.oldReceipt != null);
  }

  private void finishCall(
      Session session, List<K> keys, @Nullable Reply<K> reply, @Nullable Throwable failure) {
    int openCount = openKeys.size();
    boolean continues;
    if (reply == null) {
      failures.addFailure(session.bank, Objects.requireNonNull(failure));
      continues =
          keys.size() > 1
              && Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED;
      if (continues) {
        session.callKeyCount = Math.ceilDiv(keys.size(), TIMEOUT_DIVISOR);
      }
    } else {
      acceptReply(session.bank, keys, reply);
      session.callKeyCount =
          Math.min(query.maximumCallKeyCount, session.callKeyCount + 1 + session.callKeyCount / 4);
      continues = true;
    }
    boolean hasProgress = openKeys.size() < openCount;
    progressMillis = hasProgress ? loop.getNowMillis() : progressMillis;
    hasPartialProgress |= hasProgress && reply != null && !reply.unansweredKeys.isEmpty();
    if (scope.isCancelled.getAsBoolean()) {
      failOpenKeys(new UnavailableException("the lookup is cancelled"));
    } else if (isStalled()) {
      failOpenKeys(createException());
    }
    if (hasProgress) {
      restartSessions(sessions.stream().filter(this::isRetryDue).toList());
    }
    if (continues) {
      startCall(session);
    } else {
      endSession(session);
    }
  }

  private boolean isStalled() {
    return loop.getNowMillis() - progressMillis > STALL_TIMEOUT_MILLIS;
  }

  private boolean isRetryDue(Session session) {
    return !session.isRunning && loop.getNowMillis() - session.endMillis >= RETRY_DELAY_MILLIS;
  }

  /** Marks all as running first, because {@link #startCall} can end a session at once. */
  private void restartSessions(List<Session> endedSessions) {
    for (Session session : endedSessions) {
      for (OpenKey open : openKeys.values()) {
        open.answeringBanks.set(session.bank, open.denyingBanks.get(session.bank));
      }
      claims.removeStaleClaim(session.bank);
      session.isRunning = true;
    }
    endedSessions.forEach(this::startCall);
  }

  /** Keeps as many sessions running as an open key can need denials. */
  private void endSession(Session ended) {
    ended.isRunning = false;
    ended.endMillis = loop.getNowMillis();
    if (openKeys.isEmpty()) {
      return;
    }
    long endedCount = sessions.stream().filter(session -> !session.isRunning).count();
    if (endedCount == scope.banks.size() && hasPartialProgress && !isStalled()) {
      // An epoch change or a lost network link fails the calls of all replicas at once.
      loop.scheduleAt(
          ended.endMillis + RETRY_DELAY_MILLIS, () -> restartSessions(List.copyOf(sessions)));
    } else if (endedCount == scope.banks.size()) {
      failOpenKeys(createException());
    } else {
      int answerCount =
          openKeys.values().stream().mapToInt(this::countEqualAnswers).min().orElseThrow();
      startSessions(endedCount + scope.faultBound + 1 - answerCount);
    }
  }

  private int countEqualAnswers(OpenKey open) {
    return Math.max(
        open.denyingBanks.cardinality(), claims.countCurrentConfirmations(open.getOldHeight()));
  }

  private void acceptReply(int bank, List<K> keys, Reply<K> reply) {
    Wire.ReplicaView view = reply.view;
    boolean isStale = Staleness.isTipStale(view, runtime.getHistory());
    if (isStale) {
      failures.addUnusableResponse(bank, "its answer is stale in " + view.getState());
    } else {
      failures.addValidResponse(bank);
    }
    claims.addClaim(bank, reply.forgottenHeight, isStale);
    for (K key : keys) {
      OpenKey open = openKeys.get(key);
      if (open == null || reply.unansweredKeys.contains(key)) {
        continue;
      }
      open.answeringBanks.set(bank);
      List<Receipt> receipts = reply.receipts.getOrDefault(key, List.of());
      for (Receipt receipt : receipts) {
        // A stale replica can be on a branch that a recovery has displaced.
        if (isStale && !isFinal(receipt)) {
          continue;
        }
        if (!query.needsRetentionCheck.test(receipt)) {
          open.receipts.merge(
              Position.of(receipt), receipt, (known, next) -> isFinal(known) ? known : next);
        } else if (Position.of(receipt).height > open.getOldHeight()) {
          open.oldReceipt = receipt;
        }
      }
      if (query.listOrder == null && !open.receipts.isEmpty()) {
        answerKey(key, bank, view.getHeight());
      } else if (!isStale && (query.listOrder != null || receipts.isEmpty())) {
        open.denyingBanks.set(bank);
        open.height = Math.min(open.height, view.getHeight());
        if (open.denyingBanks.cardinality() > scope.faultBound) {
          answerKey(key, bank, open.height);
        }
      }
    }
    answerRetainedKeys(bank, view.getHeight());
  }

  private void answerRetainedKeys(int bank, long height) {
    for (K key : List.copyOf(openKeys.keySet())) {
      OpenKey open = Objects.requireNonNull(openKeys.get(key));
      Receipt receipt = open.oldReceipt;
      // A later reply can have closed the receipt's epoch.
      if (receipt != null && !runtime.isInHistory(receipt.blockProof())) {
        open.oldReceipt = null;
      } else if (receipt != null && claims.isRetained(open.getOldHeight())) {
        open.receipts.put(Position.of(receipt), receipt);
        answerKey(key, bank, height);
      }
    }
  }

  private void answerKey(K key, int bank, long height) {
    OpenKey open = Objects.requireNonNull(openKeys.remove(key));
    List<Receipt> receipts = new ArrayList<>(open.receipts.values());
    if (query.listOrder != null) {
      // A later reply can have closed the epoch of an earlier one.
      receipts.removeIf(receipt -> !runtime.isInHistory(receipt.blockProof()));
      receipts.sort(query.listOrder);
    }
    open.answer.complete(new Answer(receipts, bank, height));
  }

  private boolean isFinal(Receipt receipt) {
    return runtime.isFinalInHistory(receipt.blockProof());
  }

  /** The replicas also refuse a token that the key's device could not sign, which is temporary. */
  private RuntimeException createException() {
    String keyError = scope.caller.getKeyError();
    return keyError == null
        ? failures.createException(scope.banks.size())
        : new UnavailableException(keyError);
  }

  private void failOpenKeys(RuntimeException failure) {
    List<OpenKey> failed = List.copyOf(openKeys.values());
    openKeys.clear();
    failed.forEach(open -> open.answer.completeExceptionally(failure));
  }
}

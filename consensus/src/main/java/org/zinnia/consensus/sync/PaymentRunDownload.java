package org.zinnia.consensus.sync;

import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.consensus.message.PaymentRunMessage.RunChunkRequest;
import org.zinnia.consensus.message.PaymentRunMessage.RunChunkResponse;
import org.zinnia.consensus.message.PaymentRunMessage.RunDigestsRequest;
import org.zinnia.consensus.message.PaymentRunMessage.RunDigestsResponse;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

/**
 * Fetches one run from the seats that have named it: first its chunks' digests, and then the
 * chunks, each of which is checked when it arrives. One background job at a time writes them.
 */
final class PaymentRunDownload {
  /** Bounds the chunks that are requested or unwritten, to 8 MiB. */
  private static final int MAXIMUM_PENDING_COUNT = 32;

  private static final int MINIMUM_REQUEST_COUNT = 2;
  private static final int DIGESTS_KEY = -1;

  enum Phase {
    FETCHING,
    /** Every chunk is written, and the store reads the run. */
    FINISHING,
    /** The store has the run as an unconfirmed one. */
    FINISHED,
    /** By the fetcher, or because the store has failed to write. */
    ABANDONED
  }

  private final ReplicaContext context;
  private final SourceSelector selector;
  private final RequestTimeout timeout;
  private final PaymentRunStore.Descriptor run;
  private final PaymentRunStore.Download file;
  private final RequestTable<Integer, Integer> requests;
  private final BitSet receivedChunks = new BitSet();
  private final Map<Integer, byte[]> queuedChunks = new TreeMap<>();
  private List<Digest> chunkDigests = List.of();
  private BankSet holders;
  private Phase phase = Phase.FETCHING;

  /** The number of chunks that the running job writes, or 0. */
  private int writingCount;

  /** Grows with each answer. On a slow link, parallel answers would all be late. */
  private int requestLimit;

  private long lastProgressMillis;

  PaymentRunDownload(
      ReplicaContext context,
      SourceSelector selector,
      RequestTimeout timeout,
      PaymentRunStore.Descriptor run,
      PaymentRunStore.Download file,
      BankSet holders,
      int requestLimit) {
    this.requestLimit = Math.max(requestLimit, MINIMUM_REQUEST_COUNT);
    this.context = context;
    this.selector = selector;
    this.timeout = timeout;
    this.run = run;
    this.file = file;
    this.holders = holders;
    requests = new RequestTable<>(context, selector, MAXIMUM_PENDING_COUNT, timeout);
    lastProgressMillis = context.getTimeMillis();
    sendRequests();
  }

  PaymentRunStore.Descriptor getRun() {
    return run;
  }

  Phase getPhase() {
    return phase;
  }

  int getRequestLimit() {
    return requestLimit;
  }

  boolean isStalled() {
    return phase == Phase.FETCHING
        && context.getTimeMillis() - lastProgressMillis > 2 * timeout.getMillis();
  }

  /** Call this periodically, with the seats that still name the run. */
  void runTimers(BankSet currentHolders) {
    holders = currentHolders;
    requests.expireRequests(_ -> {});
    sendRequests();
  }

  void abandonRun() {
    if (phase == Phase.FETCHING) {
      phase = Phase.ABANDONED;
      startJob();
    }
  }

  void onDigests(Peer peer, RunDigestsResponse response) {
    List<Digest> digests = response.chunkDigests();
    if (acceptAnswer(
        peer, response.runDigest(), DIGESTS_KEY, chunkDigests.isEmpty(), digests.isEmpty())) {
      if (digests.size() == PaymentRunStore.countChunks(run.byteCount())
          && PaymentRunStore.computeDigest(digests).equals(run.digest())) {
        chunkDigests = digests;
        recordProgress();
      } else {
        rejectAnswer(peer, "RunDigestsResponse");
      }
    }
    sendRequests();
  }

  void onChunk(Peer peer, RunChunkResponse response) {
    int index = response.request().chunkIndex();
    byte[] chunk = response.chunk();
    if (acceptAnswer(
        peer,
        response.request().runDigest(),
        index,
        !receivedChunks.get(index),
        chunk.length == 0)) {
      if (PaymentRunStore.hashChunk(chunk).equals(chunkDigests.get(index))) {
        receivedChunks.set(index);
        queuedChunks.put(index, chunk);
        recordProgress();
        startJob();
      } else {
        rejectAnswer(peer, "RunChunkResponse");
      }
    }
    sendRequests();
  }

  /** Returns whether the answer was requested, and has data that is still missing. */
  private boolean acceptAnswer(
      Peer peer, Digest runDigest, int key, boolean isMissing, boolean isEmpty) {
    if (phase != Phase.FETCHING
        || !runDigest.equals(run.digest())
        || requests.acceptAnswer(key, peer, isMissing && !isEmpty) == null) {
      return false;
    }
    if (isEmpty) {
      selector.recordMiss(peer);
    }
    return isMissing && !isEmpty;
  }

  private void rejectAnswer(Peer peer, String messageType) {
    selector.recordFailure(peer);
    context.rejectPeerData(
        peer,
        messageType,
        new InvalidDataException("the answer does not match the run with digest=" + run.digest()));
  }

  private void recordProgress() {
    lastProgressMillis = context.getTimeMillis();
    requestLimit = Math.min(requestLimit + 1, MAXIMUM_PENDING_COUNT);
  }

  private void sendRequests() {
    if (phase != Phase.FETCHING) {
      return;
    }
    if (chunkDigests.isEmpty()) {
      requests.sendToSeat(DIGESTS_KEY, DIGESTS_KEY, holders, new RunDigestsRequest(run.digest()));
    }
    requestLimit = timeout.isRaised() ? MINIMUM_REQUEST_COUNT : requestLimit;
    int limit = Math.min(requestLimit, MAXIMUM_PENDING_COUNT - queuedChunks.size() - writingCount);
    for (int index = receivedChunks.nextClearBit(0);
        index < chunkDigests.size() && requests.countExpectedAnswers() < limit;
        index = receivedChunks.nextClearBit(index + 1)) {
      if (requests.findPeer(index) == null
          && !requests.sendToSeat(
              index, index, holders, new RunChunkRequest(run.digest(), index))) {
        return;
      }
    }
  }

  /** Starts what is due, unless a write is running. That calls this again. */
  private void startJob() {
    if (writingCount > 0) {
      return;
    }
    if (phase == Phase.ABANDONED) {
      runJob(file::discardChunks, () -> {}, () -> {});
    } else if (!queuedChunks.isEmpty()) {
      Map<Integer, byte[]> chunks = new TreeMap<>(queuedChunks);
      queuedChunks.clear();
      writingCount = chunks.size();
      runJob(() -> chunks.forEach(file::writeChunk), this::continueDownload, this::failDownload);
    } else if (receivedChunks.cardinality() == chunkDigests.size()) {
      phase = Phase.FINISHING;
      runJob(file::finishRun, () -> phase = Phase.FINISHED, this::failDownload);
    }
  }

  private void continueDownload() {
    writingCount = 0;
    startJob();
    sendRequests();
  }

  /** The blocks can replace the run, so the failure does not stop the replica. */
  private void failDownload() {
    phase = Phase.ABANDONED;
    continueDownload();
  }

  private void runJob(Runnable job, Runnable onSuccess, Runnable onFailure) {
    context
        .getEnvironment()
        .readForPeer(
            () -> {
              try {
                job.run();
                return onSuccess;
              } catch (UncheckedIOException _) {
                return onFailure;
              }
            },
            Runnable::run);
  }
}

package org.zinnia.client;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.UncheckedExecutionException;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.FailureTally;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Blocking calls that need no online key: surveys of replicas, and relaying of signed admin
 * entries.
 */
public final class GovernanceClient {
  private static final long POLL_MILLIS = 100;
  private static final int POLLS_PER_REPLICA = 20;
  private static final Duration LOOKUP_TIMEOUT = Duration.ofMillis(POLLS_PER_REPLICA * POLL_MILLIS);

  private final RuntimeCore runtime;
  private final QueryClient queries;

  public GovernanceClient(ClientRuntime runtime) {
    this.runtime = runtime.getCore();
    queries = new QueryClient(runtime, null);
  }

  /**
   * Asks {@code replicas}, which need no seat, at once. Omits those without an answer for this
   * chain.
   */
  public Map<Integer, Wire.GetStatusResponse> collectStatuses(
      Map<Integer, ReplicaIdentity> replicas) {
    NettyLoop.requireBlockingAllowed("collectStatuses");
    Wire.GetStatusRequest request =
        Wire.GetStatusRequest.newBuilder().setKnownEpoch(runtime.getHistory().getEpoch()).build();
    Map<Integer, ListenableFuture<Wire.GetStatusResponse>> calls = new TreeMap<>();
    replicas.forEach((bank, replica) -> calls.put(bank, createStub(replica).getStatus(request)));
    Futures.getUnchecked(Futures.successfulAsList(calls.values()));
    Map<Integer, Wire.GetStatusResponse> statuses = new TreeMap<>();
    calls.forEach(
        (bank, call) -> {
          if (call.state() == Future.State.SUCCESS
              && call.resultNow()
                  .getChainId()
                  .equals(WireCodec.encodeValue(runtime.getHistory().getChainId()))) {
            statuses.put(bank, call.resultNow());
          }
        });
    return statuses;
  }

  /**
   * Submits at most {@link Limits#MAXIMUM_ADMIN_ENTRY_COUNT} entries through one replica after
   * another, and returns the verified receipts that arrive within {@code timeout}. The outcome of
   * an entry without one is unknown, and only a final receipt is settled.
   *
   * @param onRefusal gets the reason of each replica that refuses the entries
   */
  public Map<EntryContent, Receipt> submitAdminEntries(
      List<Entry> entries, Duration timeout, Consumer<String> onRefusal)
      throws InterruptedException {
    NettyLoop.requireBlockingAllowed("submitAdminEntries");
    Map<EntryContent, Receipt> receipts = new HashMap<>();
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    List<Integer> banks = new ArrayList<>(runtime.getHistory().getCommittee().getSeats().keySet());
    Collections.shuffle(banks);
    int bankIndex = 0;
    for (int pollCount = 1; System.nanoTime() - deadlineNanos < 0; pollCount++) {
      int bank = banks.get(bankIndex % banks.size());
      List<Entry> pending =
          entries.stream().filter(entry -> !receipts.containsKey(entry.content())).toList();
      List<Receipt> received = List.of();
      try {
        received = fetchReceipts(bank, createRequest(pending));
        bankIndex += pollCount % POLLS_PER_REPLICA == 0 ? 1 : 0;
      } catch (StatusRuntimeException | InvalidDataException exception) {
        onRefusal.accept("replica " + bank + ": " + exception.getMessage());
        bankIndex++;
        boolean isUnwritable =
            Status.fromThrowable(exception).getCode() == Status.Code.FAILED_PRECONDITION;
        if (pending.size() > 1 && (isUnwritable || FailureTally.isRefusal(exception))) {
          received = lookUpEntries(bank, pending, deadlineNanos);
        }
      }
      received.forEach(receipt -> receipts.put(receipt.content(), receipt));
      if (entries.stream().allMatch(entry -> receipts.containsKey(entry.content()))) {
        break;
      }
      Thread.sleep(POLL_MILLIS);
    }
    return receipts;
  }

  /**
   * Returns whether the state is still as a decision left it, or null unless {@code f + 1} current
   * replicas agree.
   *
   * @param approval the last one of an applied quorum, so that a replica with its receipt has
   *     executed the decision
   */
  public @Nullable Boolean checkInForce(Entry approval) {
    NettyLoop.requireBlockingAllowed("checkInForce");
    Committee committee = runtime.getHistory().getCommittee();
    Wire.SubmitGovernanceRequest request = createRequest(List.of(approval));
    List<Boolean> answers =
        Futures.getUnchecked(
                Futures.successfulAsList(
                    committee.getSeats().keySet().stream()
                        .map(bank -> createStub(runtime.getReplica(bank)).submitGovernance(request))
                        .toList()))
            .stream()
            .filter(response -> response != null && response.hasInForce())
            .map(Wire.SubmitGovernanceResponse::getInForce)
            .toList();
    // A replica that has not committed the later decision yet still answers true.
    return Stream.of(false, true)
        .filter(
            answer ->
                Collections.frequency(answers, answer)
                    > Thresholds.getFaultBound(committee.getSize()))
        .findFirst()
        .orElse(null);
  }

  private static Wire.SubmitGovernanceRequest createRequest(List<Entry> entries) {
    return Wire.SubmitGovernanceRequest.newBuilder()
        .setAdminEntries(
            Wire.AdminEntries.newBuilder().addAllEntries(WireCodec.encodeValues(entries)))
        .build();
  }

  /**
   * Looks up each entry alone, because one refused entry fails a whole request. It submits nothing.
   * The order is random, so that repeated calls cover more entries than fit in one timeout.
   */
  private List<Receipt> lookUpEntries(int bank, List<Entry> entries, long deadlineNanos) {
    long startNanos = System.nanoTime();
    long timeoutNanos = Math.min(deadlineNanos - startNanos, LOOKUP_TIMEOUT.toNanos());
    List<Entry> remaining = new ArrayList<>(entries);
    Collections.shuffle(remaining);
    List<Receipt> receipts = new ArrayList<>();
    while (!remaining.isEmpty() && System.nanoTime() - startNanos < timeoutNanos) {
      Wire.SubmitGovernanceRequest.Builder request = Wire.SubmitGovernanceRequest.newBuilder();
      request.getAdminLookupsBuilder().addEntries(WireCodec.encodeValue(remaining.removeLast()));
      try {
        receipts.addAll(fetchReceipts(bank, request.build()));
      } catch (StatusRuntimeException | InvalidDataException exception) {
        if (!FailureTally.isRefusal(exception)) {
          break;
        }
      }
    }
    return receipts;
  }

  private List<Receipt> fetchReceipts(int bank, Wire.SubmitGovernanceRequest request) {
    Wire.SubmitGovernanceResponse response;
    try {
      response =
          Futures.getUnchecked(createStub(runtime.getReplica(bank)).submitGovernance(request));
    } catch (UncheckedExecutionException exception) {
      throw Status.fromThrowable(exception).asRuntimeException();
    }
    List<Receipt> receipts =
        response.getReceiptsList().stream()
            .map(bytes -> WireCodec.decodeValue(bytes, Receipt::read))
            .toList();
    if (receipts.stream()
        .anyMatch(receipt -> receipt.getEpoch() > runtime.getHistory().getEpoch())) {
      queries.listEpochs();
    }
    EpochHistory history = runtime.getHistory();
    receipts.forEach(receipt -> receipt.verify(history));
    return receipts.stream().filter(receipt -> runtime.isInHistory(receipt.blockProof())).toList();
  }

  private GatewayServiceGrpc.GatewayServiceFutureStub createStub(ReplicaIdentity replica) {
    return GatewayServiceGrpc.newFutureStub(runtime.getTransport().getSharedChannel(replica))
        .withDeadlineAfter(Caller.CALL_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}

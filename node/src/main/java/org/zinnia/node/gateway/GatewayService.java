package org.zinnia.node.gateway;

import com.google.common.base.Suppliers;
import com.google.protobuf.Message;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.LateCertificateRecorder;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.CallFailures;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.FairQueue;
import org.zinnia.node.gateway.common.GatewayThreads;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReadAheadThreads;
import org.zinnia.node.gateway.common.ReadConfirmation;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.feed.EventStreams;
import org.zinnia.node.gateway.query.PaymentFinder;
import org.zinnia.node.gateway.query.PaymentQueries;
import org.zinnia.node.gateway.query.ReceiptAccounting;
import org.zinnia.node.gateway.query.StateQueries;
import org.zinnia.node.gateway.query.StatementQueries;
import org.zinnia.node.gateway.submit.Intake;
import org.zinnia.node.gateway.submit.ResponseStream;
import org.zinnia.node.gateway.submit.SubmitSession;
import org.zinnia.node.host.ReplicaHost;

/** Routes each gRPC method from an I/O loop to the thread that does its work. */
final class GatewayService extends GatewayServiceGrpc.GatewayServiceImplBase
    implements AutoCloseable {
  private static final int QUERY_THREAD_COUNT = 2;

  private final ReplicaHost host;
  private final Intake intake;
  private final StateQueries queries;
  private final PaymentQueries paymentQueries;
  private final StatementQueries statementQueries;
  private final ReceiptAccounting accounting;
  private final EventStreams events;
  private final ScheduledThreadPoolExecutor queryThreads =
      GatewayThreads.createScheduler("zinnia-gateway-query", 2 * QUERY_THREAD_COUNT);

  /** {@link CallLimiter} bounds both queues. Calls without a token cannot occupy all threads. */
  private final FairQueue authenticatedQueries = new FairQueue(queryThreads, QUERY_THREAD_COUNT);

  private final FairQueue anonymousQueries = new FairQueue(queryThreads, QUERY_THREAD_COUNT);

  private final ReadAheadThreads readAheadThreads;

  GatewayService(ReplicaHost host) {
    this.host = host;
    ReplicaViews views = new ReplicaViews(host);
    BacklogPhase backlog = new BacklogPhase();
    readAheadThreads = new ReadAheadThreads(backlog);
    ChainAccess chain = new ChainAccess(host, readAheadThreads);
    BranchRegistry branches = new BranchRegistry(chain);
    intake = new Intake(host, views, chain, backlog);
    queries = new StateQueries(host, views, chain);
    paymentQueries = new PaymentQueries(host, views, chain, branches);
    statementQueries = new StatementQueries(views, chain);
    accounting = new ReceiptAccounting(host, views, chain, branches);
    events = new EventStreams(host, views, chain, branches, backlog);
    host.addListener(intake);
    host.addListener(events);
    host.addListener(new LateCertificateRecorder(host.getHead(), branches, queryThreads));
    // A change between the construction of the intake and its registration would be missed.
    host.getCoreLoop().execute(() -> intake.onStatusChanged(host.getStatus()));
  }

  Intake getIntake() {
    return intake;
  }

  @Override
  public StreamObserver<Wire.SubmitRequest> submitTransfers(
      StreamObserver<Wire.SubmitResponse> responses) {
    try {
      Principal principal = CallerIdentity.getCurrent().requirePrincipal();
      ServerCallStreamObserver<Wire.SubmitResponse> observer =
          (ServerCallStreamObserver<Wire.SubmitResponse>) responses;
      SubmitSession session =
          new SubmitSession(principal, new ResponseStream.Observed(observer), intake);
      observer.disableAutoRequest();
      observer.setOnReadyHandler(session::onReady);
      observer.setOnCancelHandler(() -> intake.closeSession(session));
      session.start();
      return session;
    } catch (RuntimeException exception) {
      responses.onError(CallFailures.convertFailure(exception));
      return new IgnoredRequests();
    }
  }

  @Override
  public void watchEvents(
      Wire.WatchEventsRequest request, StreamObserver<Wire.EventBatch> responses) {
    try {
      events.openStream(
          request,
          CallerIdentity.getCurrent().requirePrincipal(),
          (ServerCallStreamObserver<Wire.EventBatch>) responses);
    } catch (RuntimeException exception) {
      responses.onError(CallFailures.convertFailure(exception));
    }
  }

  @Override
  public void getTransfer(
      Wire.GetTransferRequest request, StreamObserver<Wire.GetTransferResponse> responses) {
    queueRead(
        responses,
        !request.getWithoutConfirmation(),
        principal -> paymentQueries.getTransfer(request, principal));
  }

  @Override
  public void findPayments(
      Wire.FindPaymentsRequest request, StreamObserver<Wire.FindPaymentsResponse> responses) {
    CallerIdentity caller = CallerIdentity.getCurrent();
    Supplier<PaymentFinder> search =
        Suppliers.memoize(
            () ->
                paymentQueries.startSearch(
                    request,
                    caller.requirePrincipal(),
                    () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime())));
    queueRead(
        responses,
        /* needsConfirmation= */ true,
        _ -> search.get().runStep(),
        () -> search.get().estimateHeapBytes());
  }

  @Override
  public void getGateway(
      Wire.GetGatewayRequest request, StreamObserver<Wire.GetGatewayResponse> responses) {
    queueRead(
        responses,
        !request.getWithoutConfirmation(),
        principal -> queries.getGateway(request, principal));
  }

  @Override
  public void getAccount(
      Wire.GetAccountRequest request, StreamObserver<Wire.GetAccountResponse> responses) {
    queueRead(responses, principal -> queries.getAccount(request, principal));
  }

  @Override
  public void listAccounts(
      Wire.ListAccountsRequest request, StreamObserver<Wire.ListAccountsResponse> responses) {
    // A request that names its checkpoint continues a listing.
    queueRead(
        responses,
        request.getCheckpointHeight() == 0,
        principal -> statementQueries.listAccounts(request, principal));
  }

  @Override
  public void listPastAccounts(
      Wire.ListPastAccountsRequest request,
      StreamObserver<Wire.ListPastAccountsResponse> responses) {
    queueRead(
        responses,
        /* needsConfirmation= */ false,
        principal -> statementQueries.listPastAccounts(request, principal));
  }

  @Override
  public void getBlockProof(
      Wire.GetBlockProofRequest request, StreamObserver<Wire.GetBlockProofResponse> responses) {
    queueRead(responses, _ -> statementQueries.getBlockProof(request));
  }

  @Override
  public void resolveBlocks(
      Wire.ResolveBlocksRequest request, StreamObserver<Wire.ResolveBlocksResponse> responses) {
    queueQuery(responses, _ -> accounting.resolveBlocks(request));
  }

  @Override
  public void submitReceipt(
      Wire.SubmitReceiptRequest request, StreamObserver<Wire.SubmitReceiptResponse> responses) {
    queueQuery(responses, caller -> accounting.submitReceipt(request, caller));
  }

  @Override
  public void submitGovernance(
      Wire.SubmitGovernanceRequest request,
      StreamObserver<Wire.SubmitGovernanceResponse> responses) {
    queueQuery(responses, _ -> accounting.submitGovernance(request));
  }

  @Override
  public void listEpochs(
      Wire.ListEpochsRequest request, StreamObserver<Wire.ListEpochsResponse> responses) {
    queueQuery(responses, _ -> queries.listEpochs(request));
  }

  /** Needs no disk read and no queue, so that failover works while the query threads are busy. */
  @Override
  public void getStatus(
      Wire.GetStatusRequest request, StreamObserver<Wire.GetStatusResponse> responses) {
    answerQuery(
        responses,
        () ->
            queries.getStatus(request).toBuilder()
                .setReceiptLatencyMillis(intake.getLatencyMillis())
                .setOldestWaitMillis(intake.getOldestWaitMillis())
                .setCallerWaitMillis(intake.getCallerWaitMillis())
                .setAtCapacity(intake.isAtCapacity())
                .build());
  }

  @Override
  public void close() {
    intake.close();
    events.close();
    GatewayThreads.stopScheduler(queryThreads);
    readAheadThreads.close();
  }

  private <T extends Message> void queueRead(
      StreamObserver<T> responses, Function<Principal, @Nullable T> read) {
    queueRead(responses, /* needsConfirmation= */ true, read);
  }

  private <T extends Message> void queueRead(
      StreamObserver<T> responses,
      boolean needsConfirmation,
      Function<Principal, @Nullable T> read) {
    queueRead(responses, needsConfirmation, read, () -> 0);
  }

  /** A read occupies no query thread while it waits for its confirmation. */
  private <T extends Message> void queueRead(
      StreamObserver<T> responses,
      boolean needsConfirmation,
      Function<Principal, @Nullable T> read,
      LongSupplier heapBytes) {
    if (!needsConfirmation || CallerIdentity.getCurrent().principal() == null) {
      queueQuery(
          responses,
          CompletableFuture.completedFuture(true),
          caller -> read.apply(caller.requirePrincipal()),
          heapBytes);
      return;
    }
    CompletableFuture<ReadConfirmation> confirmation = ReadConfirmation.confirmWithinTimeout(host);
    queueQuery(
        responses,
        confirmation,
        caller -> {
          T response = read.apply(caller.requirePrincipal());
          return response == null ? null : confirmation.join().markResponse(response);
        },
        heapBytes);
  }

  private <T> void queueQuery(
      StreamObserver<T> responses, Function<CallerIdentity, @Nullable T> query) {
    queueQuery(responses, CompletableFuture.completedFuture(true), query, () -> 0);
  }

  /**
   * Queues {@code query} once {@code precondition} has completed, and again for as long as it
   * returns null, unless the call is cancelled.
   *
   * @param heapBytes what {@code query} holds after it has returned null. That is charged to the
   *     call before the next step.
   */
  private <T> void queueQuery(
      StreamObserver<T> responses,
      CompletableFuture<?> precondition,
      Function<CallerIdentity, @Nullable T> query,
      LongSupplier heapBytes) {
    CallerIdentity caller = CallerIdentity.getCurrent();
    CallGuard.HeapAccount heapAccount = CallGuard.getHeapAccount();
    FairQueue queue = caller.principal() == null ? anonymousQueries : authenticatedQueries;
    ServerCallStreamObserver<T> call = (ServerCallStreamObserver<T>) responses;
    Supplier<@Nullable T> step =
        () -> {
          // The token was checked with the headers, and the request can have arrived much later.
          if (caller.principal() != null) {
            caller.principal().requireValid(host);
          }
          return query.apply(caller);
        };
    // The call holds its cancel handler until the response is read, and the task holds the query.
    AtomicReference<@Nullable Runnable> openTask = new AtomicReference<>();
    Runnable task =
        new Runnable() {
          @Override
          public void run() {
            if (answerQuery(responses, step)) {
              openTask.set(null);
            } else {
              heapAccount.chargeBytes(
                  heapBytes.getAsLong(), () -> queue.addTask(caller.getParty(), this));
            }
          }
        };
    openTask.set(task);
    // With a handler, a write to a cancelled call is also dropped instead of throwing.
    call.setOnCancelHandler(
        () -> {
          precondition.cancel(false);
          Runnable cancelledTask = openTask.getAndSet(null);
          if (cancelledTask != null) {
            queue.removeTask(caller.getParty(), cancelledTask);
          }
        });
    precondition.thenRun(() -> queue.addTask(caller.getParty(), task));
  }

  /** Returns false, and leaves the call open, if {@code query} returns null. */
  private static <T> boolean answerQuery(StreamObserver<T> responses, Supplier<@Nullable T> query) {
    try {
      T response = query.get();
      if (response == null) {
        return false;
      }
      responses.onNext(response);
      responses.onCompleted();
    } catch (RuntimeException exception) {
      responses.onError(CallFailures.convertFailure(exception));
    }
    return true;
  }

  /** The observer of a stream that has been refused. */
  private static final class IgnoredRequests implements StreamObserver<Wire.SubmitRequest> {
    @Override
    public void onNext(Wire.SubmitRequest request) {}

    @Override
    public void onError(Throwable failure) {}

    @Override
    public void onCompleted() {}
  }
}

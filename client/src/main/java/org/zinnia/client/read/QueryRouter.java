package org.zinnia.client.read;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.Credentials;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.EpochFollower;
import org.zinnia.client.connection.ReplicaSelector;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;

/** Builds the calls of a {@link QueryClient}, and chooses their replicas and order. Thread-safe. */
public final class QueryRouter {
  private final RuntimeCore runtime;
  private final Caller caller;
  private final @Nullable Credentials credentials;
  private final @Nullable Integer onlyBank;
  private final EpochRefresh epochRefresh;

  /** Unless {@code onlyBank} is null, every call goes to that bank's replica alone. */
  public QueryRouter(Caller caller, @Nullable Credentials credentials, @Nullable Integer onlyBank) {
    runtime = caller.getRuntime();
    this.caller = caller;
    this.credentials = credentials;
    this.onlyBank = onlyBank;
    epochRefresh = new EpochRefresh(caller, this::listBanks);
  }

  /** Returns how many of the asked replicas may lie. A caller that selects one trusts it. */
  public int getFaultBound() {
    return isPinned() ? 0 : getCommitteeFaultBound();
  }

  int getCommitteeFaultBound() {
    return Thresholds.getFaultBound(runtime.getHistory().getCommittee().getSize());
  }

  /** Returns whether every call goes to one selected replica. */
  public boolean isPinned() {
    return onlyBank != null;
  }

  /** Returns a router that asks all replicas, through a caller of its own. */
  QueryRouter createUnpinnedRouter() {
    return new QueryRouter(new Caller(runtime, credentials), credentials, null);
  }

  EpochRefresh getEpochRefresh() {
    return epochRefresh;
  }

  public RuntimeCore getRuntime() {
    return runtime;
  }

  public EpochHistory listEpochs() {
    return listEpochs(List.of());
  }

  private EpochHistory listEpochs(List<Integer> backgroundBanks) {
    awaitResult(() -> epochRefresh.fetchEpochs(backgroundBanks));
    return runtime.getHistory();
  }

  public FanOut<Wire.ListAccountsResponse> createListingFanOut(Wire.ListAccountsRequest request) {
    return createFanOut(
        GatewayServiceGrpc.getListAccountsMethod(), request, Wire.ListAccountsResponse::getView);
  }

  public FanOut<Wire.ListPastAccountsResponse> createPastListingFanOut(
      Wire.ListPastAccountsRequest.Builder request) {
    return createFanOut(
        GatewayServiceGrpc.getListPastAccountsMethod(),
        request.setKnownEpoch(getEpoch()).build(),
        Wire.ListPastAccountsResponse::getView);
  }

  public FanOut<Wire.GetGatewayResponse> createRegistryFanOut(int gatewayId) {
    refreshEpochs();
    Wire.GetGatewayRequest request =
        Wire.GetGatewayRequest.newBuilder()
            .setKnownEpoch(getEpoch())
            .setGatewayId(gatewayId)
            .setWithProof(true)
            .build();
    return createFanOut(
        GatewayServiceGrpc.getGetGatewayMethod(), request, Wire.GetGatewayResponse::getView);
  }

  public FanOut<Wire.GetBlockProofResponse> createBlockFanOut(
      Wire.GetBlockProofRequest.Builder request) {
    refreshEpochs();
    return createFanOut(
        GatewayServiceGrpc.getGetBlockProofMethod(),
        request.setKnownEpoch(getEpoch()).build(),
        Wire.GetBlockProofResponse::getView);
  }

  public FanOut<Wire.ListEpochsResponse> createEpochsFanOut() {
    int knownEpoch = getEpoch();
    return new FanOut<>(listBanks(), bank -> epochRefresh.startCall(bank, knownEpoch));
  }

  public FanOut<Wire.GetGatewayResponse> createGatewayFanOut(@Nullable Integer gatewayId) {
    refreshEpochsFromResponsiveReplicas();
    Wire.GetGatewayRequest.Builder request =
        Wire.GetGatewayRequest.newBuilder().setKnownEpoch(getEpoch());
    if (gatewayId != null) {
      request.setGatewayId(gatewayId);
    }
    return createFanOut(
        GatewayServiceGrpc.getGetGatewayMethod(),
        request.build(),
        Wire.GetGatewayResponse::getView);
  }

  public FanOut<Wire.GetAccountResponse> createAccountFanOut(long accountId, boolean withProof) {
    if (withProof) {
      refreshEpochs();
    } else {
      refreshEpochsFromResponsiveReplicas();
    }
    Wire.GetAccountRequest request =
        Wire.GetAccountRequest.newBuilder()
            .setKnownEpoch(getEpoch())
            .setAccountId(accountId)
            .setWithProof(withProof)
            .build();
    return createFanOut(
        GatewayServiceGrpc.getGetAccountMethod(), request, Wire.GetAccountResponse::getView);
  }

  public <RequestT, ResponseT> FanOut<ResponseT> createFanOut(
      MethodDescriptor<RequestT, ResponseT> method,
      RequestT request,
      Function<ResponseT, Wire.ReplicaView> viewGetter) {
    return new FanOut<>(listBanks(), bank -> startCall(bank, method, request, viewGetter));
  }

  private <RequestT, ResponseT> CompletableFuture<ResponseT> startCall(
      int bank,
      MethodDescriptor<RequestT, ResponseT> method,
      RequestT request,
      Function<ResponseT, Wire.ReplicaView> viewGetter) {
    return callReplica(caller, bank, method, request, viewGetter)
        .thenApply(
            response -> {
              requireSeat(viewGetter.apply(response), isPinned());
              return response;
            });
  }

  /** Makes one call, and accepts the epoch records of its response. Any thread. */
  static <RequestT, ResponseT> CompletableFuture<ResponseT> callReplica(
      Caller caller,
      int bank,
      MethodDescriptor<RequestT, ResponseT> method,
      RequestT request,
      Function<ResponseT, Wire.ReplicaView> viewGetter) {
    return CompletableFuture.completedFuture(bank)
        .thenComposeAsync(
            unused -> caller.callReplica(bank, method, request, true, Caller.CALL_TIMEOUT_MILLIS),
            caller.getLoop())
        .thenApplyAsync(
            response -> {
              caller.acceptView(bank, viewGetter.apply(response));
              return response;
            },
            caller.getRuntime().getWorkers());
  }

  /** The state of an excluded replica can be of a displaced branch. */
  static void requireSeat(Wire.ReplicaView view, boolean isPinned) {
    if (!isPinned && view.getState() == Wire.ReplicaState.REPLICA_STATE_EXCLUDED) {
      throw new UnavailableException("the replica is EXCLUDED");
    }
  }

  /** Starts an asynchronous operation and waits for it. An interrupt does not end the wait. */
  <T> T awaitResult(Supplier<CompletableFuture<T>> operation) {
    return awaitResult(operation, () -> false);
  }

  /** Throws {@link UnavailableException} soon after {@code isCancelled} has become true. */
  <T> T awaitResult(Supplier<CompletableFuture<T>> operation, BooleanSupplier isCancelled) {
    NettyLoop.requireBlockingAllowed("a QueryClient call");
    CompletableFuture<T> future = operation.get();
    while (true) {
      try {
        return Uninterruptibles.getUninterruptibly(future, 100, TimeUnit.MILLISECONDS);
      } catch (TimeoutException exception) {
        // A closed runtime completes no call.
        if (caller.getLoop().isClosed()) {
          throw new UnavailableException("the client runtime is closed");
        }
        if (isCancelled.getAsBoolean()) {
          throw new UnavailableException("the lookup is cancelled");
        }
      } catch (ExecutionException exception) {
        throw exception.getCause() instanceof RuntimeException failure
            ? failure
            : new UnavailableException(Caller.describeFailure(exception));
      }
    }
  }

  /**
   * A far link cannot carry a feed or a large lookup, so the nearest replicas follow the bank's
   * own.
   */
  public List<Integer> listNearBanks() {
    List<Integer> banks =
        new ArrayList<>(runtime.getDistances().sortByDistance(caller, listBanks()));
    if (banks.remove(Integer.valueOf(caller.getBank()))) {
      banks.addFirst(caller.getBank());
    }
    return banks;
  }

  List<Integer> listBanks() {
    if (onlyBank != null) {
      return List.of(onlyBank);
    }
    EpochHistory history = runtime.getHistory();
    List<Integer> home =
        credentials == null ? List.of() : List.of(Ids.getGatewayBank(credentials.gatewayId()));
    return ReplicaSelector.completeOrder(
            home,
            ReplicaSelector.countBanks(history, credentials == null ? 0 : credentials.gatewayId()),
            runtime.getClock().instant().hashCode())
        .stream()
        .filter(history.getCommittee().getBanks()::contains)
        .toList();
  }

  /** The replica that answers a read may be an excluded one, which hides the newer epoch. */
  public void refreshEpochs() {
    if (onlyBank == null) {
      awaitResult(epochRefresh::refreshIfDue);
    }
  }

  /** A read without a proof must stay fast during an outage, when no quorum answers. */
  private void refreshEpochsFromResponsiveReplicas() {
    EpochFollower epochs = runtime.getEpochs();
    long nowMillis = runtime.getNowMillis();
    if (onlyBank != null || epochs.isPartiallyRefreshed(nowMillis)) {
      return;
    }
    List<Integer> unresponsiveBanks =
        listBanks().stream().filter(bank -> epochs.isUnresponsive(bank, nowMillis)).toList();
    if (unresponsiveBanks.isEmpty()) {
      refreshEpochs();
      return;
    }
    try {
      listEpochs(unresponsiveBanks);
      epochs.recordPartialRefresh(runtime.getNowMillis());
    } catch (UnavailableException | InvalidDataException exception) {
      // No other replica answers, and those of unresponsiveBanks may have recovered.
      refreshEpochs();
    }
  }

  public int getEpoch() {
    return runtime.getHistory().getEpoch();
  }
}

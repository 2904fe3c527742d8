package org.zinnia.client.read;

import io.grpc.MethodDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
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
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;

/** Builds the calls of a {@link QueryClient}, and chooses their replicas and order. Thread-safe. */
public final class QueryRouter {
  /** A call that fails after this time counts as timed out, also if its connection did. */
  private static final long MINIMUM_TIMEOUT_MILLIS = 1_000;

  private final RuntimeCore runtime;
  private final Caller caller;
  private final @Nullable Credentials credentials;
  private final @Nullable Integer onlyBank;

  /** Unless {@code onlyBank} is null, every call goes to that bank's replica alone. */
  public QueryRouter(Caller caller, @Nullable Credentials credentials, @Nullable Integer onlyBank) {
    runtime = caller.getRuntime();
    this.caller = caller;
    this.credentials = credentials;
    this.onlyBank = onlyBank;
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

  public RuntimeCore getRuntime() {
    return runtime;
  }

  public EpochHistory listEpochs() {
    return listEpochs(List.of());
  }

  private EpochHistory listEpochs(List<Integer> backgroundBanks) {
    int knownEpoch;
    do {
      knownEpoch = getEpoch();
      // A quorum has an honest member even if the faulty replicas of a past fork answer first.
      createEpochsFanOut(backgroundBanks)
          .collectAnswers(response -> response, runtime.getHistory().getCommittee().getQuorum());
    } while (getEpoch() > knownEpoch);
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
    return createEpochsFanOut(List.of());
  }

  /** Does not wait for {@code backgroundBanks}, whose records are accepted when they arrive. */
  private FanOut<Wire.ListEpochsResponse> createEpochsFanOut(List<Integer> backgroundBanks) {
    Wire.ListEpochsRequest request =
        Wire.ListEpochsRequest.newBuilder().setKnownEpoch(getEpoch()).build();
    return new FanOut<>(
        listBanks(),
        bank -> {
          CompletableFuture<Wire.ListEpochsResponse> call = startEpochsCall(bank, request);
          return backgroundBanks.contains(bank)
              ? CompletableFuture.failedFuture(
                  new UnavailableException("the previous call timed out"))
              : call;
        });
  }

  private CompletableFuture<Wire.ListEpochsResponse> startEpochsCall(
      int bank, Wire.ListEpochsRequest request) {
    long startMillis = runtime.getNowMillis();
    return startCall(
            bank,
            GatewayServiceGrpc.getListEpochsMethod(),
            request,
            Wire.ListEpochsResponse::getView)
        .whenComplete(
            (response, failure) -> {
              long nowMillis = runtime.getNowMillis();
              if (failure == null) {
                runtime.getEpochs().recordResponse(bank);
              } else if (nowMillis - startMillis >= MINIMUM_TIMEOUT_MILLIS) {
                runtime.getEpochs().recordTimeout(bank, nowMillis);
              }
            });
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
    return CompletableFuture.completedFuture(bank)
        .thenComposeAsync(
            unused -> caller.callReplica(bank, method, request, true, Caller.CALL_TIMEOUT_MILLIS),
            caller.getLoop())
        .thenApplyAsync(
            response -> {
              Wire.ReplicaView view = viewGetter.apply(response);
              caller.acceptView(bank, view);
              // Its state can be of a displaced branch. Its epoch records are verified.
              if (onlyBank == null
                  && view.getState() == Wire.ReplicaState.REPLICA_STATE_EXCLUDED
                  && !(response instanceof Wire.ListEpochsResponse)) {
                throw new UnavailableException("the replica is EXCLUDED");
              }
              return response;
            },
            runtime.getWorkers());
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
    if (onlyBank == null && !runtime.getEpochs().isRefreshed(runtime.getNowMillis())) {
      listEpochs();
      runtime.getEpochs().recordRefresh(runtime.getNowMillis());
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

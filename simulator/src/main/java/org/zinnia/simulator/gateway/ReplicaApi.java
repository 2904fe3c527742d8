package org.zinnia.simulator.gateway;

import io.grpc.Status;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.consensus.Replica;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReadConfirmation;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.gateway.feed.FeedSession;
import org.zinnia.node.gateway.query.PaymentQueries;
import org.zinnia.node.gateway.query.ReceiptAccounting;
import org.zinnia.node.gateway.query.StateQueries;
import org.zinnia.node.gateway.query.StatementQueries;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.Scheduler;

/** The node's own query and feed logic on one replica process. */
final class ReplicaApi {
  final Replica replica;
  final ReplicaHost host;
  final ReplicaViews views;
  final ChainAccess chain;
  private final Host simulatedHost;
  private final StateQueries queries;
  private final StatementQueries statements;
  private final PaymentQueries payments;
  private final ReceiptAccounting accounting;
  private final FeedSession.Source feeds;

  ReplicaApi(Host simulatedHost) {
    this.simulatedHost = simulatedHost;
    replica = simulatedHost.getReplica();
    host = new SimulatedReplicaHost(simulatedHost);
    views = new ReplicaViews(host);
    chain = new ChainAccess(host);
    BranchRegistry branches = new BranchRegistry(chain);
    queries = new StateQueries(host, views, chain);
    statements = new StatementQueries(views, chain);
    payments = new PaymentQueries(host, views, chain, branches);
    accounting = new ReceiptAccounting(host, views, chain, branches);
    feeds = new FeedSession.Source(host, views, chain, branches);
  }

  /** Checks that the token's gateway has a key. Its signature and expiry are not simulated. */
  CallerIdentity identifyCaller(@Nullable String authorization) {
    int gatewayId = authorization == null ? -1 : AccessToken.parseHeader(authorization).gatewayId();
    PublicKey key = authorization == null ? null : host.getGatewayKeys().getKey(gatewayId);
    return key == null
        ? new CallerIdentity(null, Status.UNAUTHENTICATED, null)
        : new CallerIdentity(new Principal(gatewayId, key), Status.OK, null);
  }

  Object answerQuery(Object query, CallerIdentity caller) {
    return switch (query) {
      case Wire.GetStatusRequest request -> queries.getStatus(request);
      case Wire.ListEpochsRequest request -> queries.listEpochs(request);
      case Wire.GetTransferRequest request ->
          payments.getTransfer(request, caller.requirePrincipal());
      case Wire.FindPaymentsRequest request ->
          payments.findPayments(request, caller.requirePrincipal());
      case Wire.GetGatewayRequest request -> queries.getGateway(request, caller.requirePrincipal());
      case Wire.GetBlockProofRequest request -> statements.getBlockProof(request);
      case Wire.ResolveBlocksRequest request -> accounting.resolveBlocks(request);
      case Wire.SubmitReceiptRequest request -> accounting.submitReceipt(request, caller);
      case Wire.SubmitGovernanceRequest request -> accounting.submitGovernance(request);
      default ->
          throw new UnsupportedOperationException(
              "query=" + query.getClass().getSimpleName() + " is not simulated");
    };
  }

  /**
   * Confirms a read as the node does, and then runs it in an event of its own, unless the process
   * ends or pauses first.
   */
  void confirmRead(Scheduler scheduler, Consumer<ReadConfirmation> read) {
    ReadConfirmation.confirmRead(host)
        .thenAccept(
            confirmation ->
                scheduler.scheduleAfter(
                    0,
                    () -> {
                      if (simulatedHost.isResponsive() && simulatedHost.getReplica() == replica) {
                        read.accept(confirmation);
                      }
                    }));
  }

  FeedSession openFeed(Wire.WatchEventsRequest request, CallerIdentity caller, long nowMillis) {
    return new FeedSession(feeds, request, caller.requirePrincipal(), nowMillis);
  }
}

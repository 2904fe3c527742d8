package org.zinnia.node.gateway.query;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.CommittedAccount;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.BankControls;

/** The reads of gateways, accounts and status. All but the status run on query threads. */
public final class StateQueries {
  private final ReplicaHost host;
  private final ReplicaViews views;
  private final ChainAccess chain;

  public StateQueries(ReplicaHost host, ReplicaViews views, ChainAccess chain) {
    this.host = host;
    this.views = views;
    this.chain = chain;
  }

  public Wire.GetStatusResponse getStatus(Wire.GetStatusRequest request) {
    ReplicaStatus status = host.getStatus();
    ChainHead head = host.getHead();
    CertifiedSnapshot checkpoint = head.checkpoint();
    Retention retention =
        checkpoint == null
            ? head.history().getGenesis().getRetention()
            : checkpoint.snapshot().getRetention();
    return Wire.GetStatusResponse.newBuilder()
        .setView(
            views.addRecords(
                views.createView(head, status.state()).toBuilder(),
                head.history(),
                request.getKnownEpoch()))
        .setChainId(WireCodec.encodeValue(head.history().getChainId()))
        .setWritable(views.isWritable(status) && !views.isStopping())
        .setSigning(status.isSigning())
        .setCanCloseEpoch(status.canCloseEpoch())
        .setReleases(WireCodec.encodeValue(host.getUpgradeStatus().own()))
        .setReason(host.describeReason(status))
        .setNextAction(host.describeNextAction(status))
        .setSinceMillis(status.sinceMillis())
        .setRetention(WireCodec.encodeValue(retention))
        .setHorizon(WireCodec.encodeValue(head.payments().horizon()))
        .setIndexComplete(status.hasCompleteIndex())
        .setCommittedTip(WireCodec.encodeValue(status.committedTip()))
        .setCheckpointHeight(status.checkpointHeight())
        // The status is refreshed by a timer, so it can be below a final receipt that was sent.
        .setFinalHeight(chain.createReader(head).getFinalHeight())
        .addAllUnreachableBanks(
            Arrays.stream(status.getObservedUnreachable().toArray()).boxed().toList())
        .addAllProvenFaultyBanks(Arrays.stream(status.provenFaulty().toArray()).boxed().toList())
        .build();
  }

  public Wire.ListEpochsResponse listEpochs(Wire.ListEpochsRequest request) {
    ChainHead head = host.getHead();
    return Wire.ListEpochsResponse.newBuilder()
        .setView(views.createView(head, request.getKnownEpoch()))
        .addAllProofs(WireCodec.encodeValues(head.proofs()))
        .build();
  }

  public Wire.GetGatewayResponse getGateway(Wire.GetGatewayRequest request, Principal principal) {
    if (request.hasGatewayId()) {
      principal.requireBank(Ids.getGatewayBank(request.getGatewayId()));
    }
    ChainHead head = views.getReadableHead();
    Wire.GetGatewayResponse.Builder response = Wire.GetGatewayResponse.newBuilder();
    if (request.getWithProof()) {
      CertifiedSnapshot checkpoint = requireCheckpoint(head);
      response
          .setRegistryProof(
              WireCodec.encodeValue(checkpoint.snapshot().proveRegistry(principal.getBank())))
          .setCheckpoint(WireCodec.encodeValue(checkpoint.checkpoint()));
    } else if (request.hasGatewayId()) {
      // The head is read on the core thread, so that a freeze cannot come between it and the read.
      record Reading(ChainHead head, ReplicaStatus status, @Nullable GatewayState gateway) {}
      Reading reading =
          host.callReplica(
                  replica ->
                      new Reading(
                          replica.getHead(),
                          replica.getStatus(),
                          replica.readGateway(request.getGatewayId())))
              .join();
      head = reading.head;
      GatewayState gateway =
          head.isStale()
              ? requireCheckpoint(head).snapshot().getGateway(request.getGatewayId())
              : reading.gateway;
      if (gateway != null) {
        response.addGateways(encodeGateway(gateway));
      }
      Wire.ReplicaView.Builder view =
          views.createReadableView(head, reading.status, request.getKnownEpoch());
      if (head.isStale()) {
        view.setHeight(requireCheckpoint(head).snapshot().getHeight());
      }
      return response.setView(view).build();
    }
    LedgerSnapshot snapshot = requireCheckpoint(head).snapshot();
    BankControls controls = snapshot.getControls(principal.getBank());
    for (GatewayState gateway : snapshot.listGateways(principal.getBank())) {
      response.addGateways(
          encodeGateway(gateway)
              .setLimits(WireCodec.encodeValue(controls.getLimits(gateway.gatewayId()))));
    }
    return response
        .setBankSuspended(controls.isSuspended())
        .setImportComplete(snapshot.isImportComplete(principal.getBank()))
        .setView(views.createView(head, request.getKnownEpoch()).setHeight(snapshot.getHeight()))
        .build();
  }

  public Wire.GetAccountResponse getAccount(Wire.GetAccountRequest request, Principal principal) {
    long accountId = request.getAccountId();
    principal.requireBank(Ids.getAccountBank(accountId));
    ChainHead head = views.getReadableHead();
    Wire.GetAccountResponse.Builder response = Wire.GetAccountResponse.newBuilder();
    Wire.ReplicaView.Builder view = views.createView(head, request.getKnownEpoch());
    Account account;
    if (request.getWithProof()) {
      CertifiedSnapshot checkpoint = requireCheckpoint(head);
      account = checkpoint.snapshot().getAccount(accountId);
      AccountProof proof = checkpoint.snapshot().proveAccount(accountId);
      response
          .setAccountProof(proof == null ? ByteString.EMPTY : WireCodec.encodeValue(proof))
          .setCheckpoint(WireCodec.encodeValue(checkpoint.checkpoint()));
      view.setHeight(checkpoint.snapshot().getHeight());
    } else {
      views.requireCurrentState(head, request.getKnownEpoch());
      record Reading(CommittedAccount account, ReplicaStatus status) {}
      Reading reading =
          host.callReplica(
                  replica -> new Reading(replica.readAccount(accountId), replica.getStatus()))
              .join();
      ReplicaViews.requireReadable(reading.status);
      account = reading.account.account();
      view.setHeight(reading.account.height())
          .setStale(reading.account.isStale() || ReplicaViews.isCutOff(reading.status.state()))
          .setState(ReplicaViews.encodeState(reading.status.state()));
    }
    if (account != null) {
      response.setAccount(
          Wire.Account.newBuilder()
              .setAccountId(accountId)
              .setCurrency(Currency.formatCode(account.currency()))
              .setBalance(account.balance())
              .setCreditLimit(account.creditLimit()));
    }
    return response.setView(view).build();
  }

  static CertifiedSnapshot requireCheckpoint(ChainHead head) {
    CertifiedSnapshot checkpoint = head.checkpoint();
    if (checkpoint == null) {
      throw Status.FAILED_PRECONDITION
          .withDescription("the replica has no certified checkpoint yet")
          .asRuntimeException();
    }
    return checkpoint;
  }

  private static Wire.Gateway.Builder encodeGateway(GatewayState gateway) {
    Wire.Gateway.Builder message =
        Wire.Gateway.newBuilder()
            .setGatewayId(gateway.gatewayId())
            .setPublicKey(ByteString.copyFrom(gateway.key().toBytes()))
            .setRevoked(gateway.isRevoked());
    gateway
        .usedIntervals()
        .forEach(
            interval ->
                message.addUsedSequences(
                    Wire.Gateway.Interval.newBuilder()
                        .setStart(interval.start())
                        .setEnd(interval.end())));
    return message;
  }
}

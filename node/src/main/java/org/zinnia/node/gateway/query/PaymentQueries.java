package org.zinnia.node.gateway.query;

import java.util.function.LongSupplier;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.branch.BranchReader;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.DisplacedEntry;
import org.zinnia.history.branch.SurvivingResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/** The reads of receipts by id, sequence number or reference. Runs on query threads. */
public record PaymentQueries(
    ReplicaHost host, ReplicaViews views, ChainAccess chain, BranchRegistry branches) {
  public Wire.GetTransferResponse getTransfer(
      Wire.GetTransferRequest request, Principal principal) {
    EntryKey key = decodeKey(request, principal);
    ChainHead head = views.getReadableHead();
    ChainReader reader = chain.createReader(head);
    Wire.GetTransferResponse.Builder response =
        Wire.GetTransferResponse.newBuilder()
            .setView(views.createReadableView(head, host.getStatus(), request.getKnownEpoch()));
    ResultReader.Result result =
        chain.getResults().requireCommittedResult(key, head.payments().forgottenHeight());
    if (result == null
        && key.id().isSequence()
        && !reader.isAbsentFromStore(key)
        && chain.getStore().findEntryHeight(key.owner(), key.id().getSequence()) < 0) {
      throw new DataUnavailableException("the replica has not indexed all its blocks yet");
    }
    if (result == null || result.getHeader().height() > reader.getReadableHeight()) {
      return response.build();
    }
    BlockProof proof = requireProof(reader, result.getHeader());
    Receipt receipt = result.createReceipt(proof);
    addDisposition(response, head, key, result);
    return response
        .setOutcome(WireCodec.encodeOutcome(receipt.outcome()))
        .setReason(WireCodec.encodeReason(receipt.outcome()))
        .setFinality(WireCodec.encodeFinality(proof))
        .setReceipt(WireCodec.encodeValue(receipt))
        .build();
  }

  /** {@code clockMillis} is a monotonic clock, which limits the work for a partial answer. */
  public PaymentFinder startSearch(
      Wire.FindPaymentsRequest request, Principal principal, LongSupplier clockMillis) {
    return new PaymentFinder(host, views, chain, request, principal.getBank(), clockMillis);
  }

  /** Runs a whole {@link PaymentFinder}, without a time limit. */
  public Wire.FindPaymentsResponse findPayments(
      Wire.FindPaymentsRequest request, Principal principal) {
    PaymentFinder search = startSearch(request, principal, () -> 0);
    Wire.FindPaymentsResponse response;
    do {
      response = search.runStep();
    } while (response == null);
    return response;
  }

  static BlockProof requireProof(ChainReader reader, BlockHeader header) {
    BlockProof proof = reader.findBlockProof(header);
    if (proof == null) {
      throw new DataUnavailableException(
          "the replica cannot prove the block at height " + header.height() + " yet");
    }
    return proof;
  }

  static EntryId requirePaymentId(EntryId id) {
    if (id.isSequence()) {
      throw new InvalidDataException(
          "id %s is no payment id: it starts with 8 zero bytes".formatted(id.toHex()));
    }
    return id;
  }

  private static EntryKey decodeKey(Wire.GetTransferRequest request, Principal principal) {
    if (!request.getId().isEmpty()) {
      InvalidDataException.require(
          request.getId().size() == EntryId.LENGTH,
          "id has %d bytes, expected %d",
          request.getId().size(),
          EntryId.LENGTH);
      return new EntryKey(
          principal.getBank(),
          requirePaymentId(WireCodec.decodeValue(request.getId(), EntryId::read)));
    }
    principal.requireBank(Ids.getGatewayBank(request.getGatewayId()));
    InvalidDataException.require(request.getSequence() >= 0, "sequence is not below 2^63");
    return EntryKey.of(request.getGatewayId(), EntryId.ofSequence(request.getSequence()));
  }

  private void addDisposition(
      Wire.GetTransferResponse.Builder response,
      ChainHead head,
      EntryKey key,
      ResultReader.Result result) {
    BranchListing listing = branches.listBranches(head);
    if (!listing.missingTips().isEmpty()) {
      response.setDispositionUnknown(true);
      return;
    }
    for (BranchReader branch : listing.views()) {
      ResultReader.Result previous =
          branch.getBranch().getForkHeight() < result.getHeader().height()
              ? branch.findResult(key)
              : null;
      int epoch = branch.getBranch().getEpoch();
      if (previous != null
          && !SurvivingResults.isOfLaterOrder(result, previous.getHeader(), epoch)
          && response.getDisposition() != Wire.Disposition.DISPOSITION_REVERTED) {
        DisplacedEntry entry = new DisplacedEntry(epoch, previous, result);
        response
            .setDisposition(WireCodec.encodeDisposition(entry.getDisposition()))
            .setPreviousOutcome(WireCodec.encodeOutcome(previous.getOutcome()));
      }
    }
  }
}

package org.zinnia.node.gateway.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.gateway.common.Caller;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Says what became of saved blocks, and takes evidence and governance documents. Runs on query
 * threads.
 */
public final class ReceiptAccounting {
  private static final int MAXIMUM_CACHED_RESOLUTIONS = 16_384;

  /** A proven resolution holds for as long as the checkpoint that it refers to is the newest. */
  private record ResolutionKey(BlockId id, int certificateEpoch, long checkpointHeight) {}

  private final ReplicaHost host;
  private final ReplicaViews views;
  private final ChainAccess chain;
  private final BranchRegistry branches;

  private final Cache<ResolutionKey, Wire.BlockResolution> resolutions =
      CacheBuilder.newBuilder().maximumSize(MAXIMUM_CACHED_RESOLUTIONS).build();

  public ReceiptAccounting(
      ReplicaHost host, ReplicaViews views, ChainAccess chain, BranchRegistry branches) {
    this.host = host;
    this.views = views;
    this.chain = chain;
    this.branches = branches;
  }

  public Wire.ResolveBlocksResponse resolveBlocks(Wire.ResolveBlocksRequest request) {
    InvalidDataException.require(
        request.getBlocksCount() <= Limits.MAXIMUM_RESOLVE_COUNT,
        "%d blocks, expected at most %d",
        request.getBlocksCount(),
        Limits.MAXIMUM_RESOLVE_COUNT);
    ChainHead head = views.getReadableHead();
    BlockId checkpointId =
        head.checkpoint() == null ? null : head.checkpoint().checkpoint().getBlockId();
    long checkpointHeight = checkpointId == null ? -1 : checkpointId.height();
    Wire.ResolveBlocksResponse.Builder response =
        Wire.ResolveBlocksResponse.newBuilder()
            .setView(views.createView(head, request.getKnownEpoch()));
    Set<Wire.BlockResolution.Status> statuses = new HashSet<>();
    for (Wire.ResolveBlocksRequest.Block block : request.getBlocksList()) {
      ResolutionKey key =
          new ResolutionKey(
              WireCodec.decodeValue(block.getBlockId(), BlockId::read),
              block.getCertificateEpoch(),
              checkpointHeight);
      Wire.BlockResolution resolution = resolutions.getIfPresent(key);
      resolution = resolution != null ? resolution : resolveBlock(head, key);
      statuses.add(resolution.getStatus());
      response.addResolutions(resolution);
    }
    if (checkpointId != null && statuses.contains(Wire.BlockResolution.Status.STATUS_FINAL)) {
      BlockProof checkpoint = findBlockProof(head, checkpointId);
      response.setCheckpoint(
          checkpoint == null ? ByteString.EMPTY : WireCodec.encodeValue(checkpoint));
    }
    if (statuses.contains(Wire.BlockResolution.Status.STATUS_DISPLACED)) {
      response.addAllProofs(WireCodec.encodeValues(head.proofs()));
    }
    return response.build();
  }

  public Wire.SubmitReceiptResponse submitReceipt(
      Wire.SubmitReceiptRequest request, Caller caller) {
    ChainHead head = views.getReadableHead();
    Receipt receipt = WireCodec.decodeValue(request.getReceipt(), Receipt::read);
    Certificate certificate = receipt.blockProof().certificate();
    // A certificate of a block on this replica's chain is no evidence, and needs no signature
    // check.
    boolean isEvidence =
        !chain.isCommitted(certificate.getBlockId())
            && !branches.isCovered(head, certificate.getBlockId());
    if (isEvidence || !request.getEvidenceOnly()) {
      receipt.verify(head.history());
    }
    if (isEvidence) {
      acceptEvidence(head, certificate);
    }
    Wire.SubmitReceiptResponse.Builder response = Wire.SubmitReceiptResponse.newBuilder();
    if (request.getEvidenceOnly()) {
      return response.setView(views.createView(head, host.getStatus().state())).build();
    }
    ChainReader reader = chain.createReader(head);
    BlockProof proof = reader.findBlockProof(receipt.blockProof().header());
    ReversalProof reversal = proof == null ? reader.findReversalProof(receipt) : null;
    if (proof != null) {
      response.setBlockProof(WireCodec.encodeValue(proof));
    } else if (reversal != null && ChainAccess.hasReversalEvidence(head, receipt.getEpoch())) {
      boolean isOwner = caller.isOfBank(Ids.getGatewayBank(receipt.content().gatewayId()));
      response.setReversalProof(
          WireCodec.encodeValue(
              isOwner
                  ? reversal
                  : new ReversalProof(receipt, reversal.displacement(), reversal.proofs(), null)));
    }
    return response.setView(views.createView(head, request.getKnownEpoch())).build();
  }

  /**
   * Each document is verified here first, so that invalid ones never cost the core thread any time.
   */
  public Wire.SubmitGovernanceResponse submitGovernance(Wire.SubmitGovernanceRequest request) {
    EpochHistory history = host.getHead().history();
    switch (request.getDocumentCase()) {
      case COMMITTEE_CHANGE -> {
        CommitteeChange change =
            WireCodec.decodeValue(request.getCommitteeChange(), CommitteeChange::read);
        change.verify(history);
        chain.runOnCore(replica -> replica.submitCommitteeChange(change)).join();
      }
      case WAIVER -> {
        Waiver waiver = WireCodec.decodeValue(request.getWaiver(), Waiver::read);
        waiver.verify(history);
        chain.runOnCore(replica -> replica.submitWaiver(waiver)).join();
      }
      case PROOF -> {
        Proof proof = WireCodec.decodeValue(request.getProof(), Proof::read);
        proof.verify(history.getVerifier());
        chain.runOnCore(replica -> replica.submitProof(proof)).join();
      }
      case ADMIN_ENTRIES -> {
        return new AdminRelay(host, views, chain).relayEntries(request.getAdminEntries());
      }
      case DOCUMENT_NOT_SET -> throw new InvalidDataException("the request has no document");
    }
    return Wire.SubmitGovernanceResponse.getDefaultInstance();
  }

  private Wire.BlockResolution resolveBlock(ChainHead head, ResolutionKey key) {
    BlockId id = key.id;
    int epoch = key.certificateEpoch;
    BlockId committedId = chain.getStore().getCommittedId(id.height());
    boolean isClosed = epoch >= 0 && epoch < head.history().getEpoch() && chain.isReconciled(head);
    Wire.BlockResolution.Builder resolution = Wire.BlockResolution.newBuilder();
    if (id.equals(committedId)) {
      BlockProof proof = id.height() <= key.checkpointHeight ? findBlockProof(head, id) : null;
      if (proof == null) {
        return resolution.build();
      }
      resolution
          .setStatus(Wire.BlockResolution.Status.STATUS_FINAL)
          .setHistoryPath(
              WireCodec.encodePath(
                  proof.descendant() == null ? List.of() : proof.descendant().historyPath()));
    } else if (committedId == null
        && !(isClosed && id.height() > head.history().getStartHeader(epoch + 1).height())) {
      return resolution.build();
    } else {
      ByteString displacement =
          isClosed && ChainAccess.hasReversalEvidence(head, epoch)
              ? chain.findDisplacement(head.history(), epoch, id.height())
              : null;
      if (displacement == null) {
        return resolution.setStatus(Wire.BlockResolution.Status.STATUS_CONFLICTING).build();
      }
      resolution
          .setStatus(Wire.BlockResolution.Status.STATUS_DISPLACED)
          .setDisplacement(displacement);
    }
    Wire.BlockResolution proven = resolution.build();
    resolutions.put(key, proven);
    return proven;
  }

  private @Nullable BlockProof findBlockProof(ChainHead head, BlockId id) {
    BlockHeader header = chain.getStore().getHeader(id);
    return header == null ? null : chain.createReader(head).findBlockProof(header);
  }

  private void acceptEvidence(ChainHead head, Certificate certificate) {
    BlockId id = certificate.getBlockId();
    BlockId committedId = chain.getStore().getCommittedId(id.height());
    // In the open epoch, a block above the committed tip usually just has not arrived yet.
    boolean isDisplaced =
        committedId == null
            ? certificate.statement().epoch() < head.history().getEpoch()
            : !committedId.equals(id);
    if (isDisplaced && certificate.statement().kind() == StatementKind.COMMIT) {
      branches.addCertificate(head, certificate);
    }
    chain.runOnCore(replica -> replica.submitCertificate(certificate)).join();
  }
}

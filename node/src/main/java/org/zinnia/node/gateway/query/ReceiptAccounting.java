package org.zinnia.node.gateway.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.Disclosure;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * Says what became of saved blocks, and takes evidence and governance documents. Runs on query
 * threads.
 */
public final class ReceiptAccounting {
  private static final int MAXIMUM_CACHED_RESOLUTIONS = 16_384;

  /** A proven resolution holds for as long as the checkpoint that it refers to is the newest. */
  private record ResolutionKey(BlockId id, int certificateEpoch, long checkpointHeight) {}

  private final AdminRelayQuota relayQuota = new AdminRelayQuota();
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
    Certificate certificate = head.findFinalCertificate();
    // Each block would need a path of its own to the winner, so the caller waits instead.
    BlockId checkpointId =
        certificate == null || certificate.statement().epoch() < head.history().getEpoch()
            ? null
            : certificate.getBlockId();
    long checkpointHeight = checkpointId == null ? -1 : checkpointId.height();
    Wire.ResolveBlocksResponse.Builder response =
        Wire.ResolveBlocksResponse.newBuilder()
            .setView(views.createView(head, request.getKnownEpoch()));
    boolean hasFinalBlock = false;
    Set<Integer> displacedEpochs = new TreeSet<>();
    for (Wire.ResolveBlocksRequest.Block block : request.getBlocksList()) {
      ResolutionKey key =
          new ResolutionKey(
              WireCodec.decodeValue(block.getBlockId(), BlockId::read),
              block.getCertificateEpoch(),
              checkpointHeight);
      Wire.BlockResolution resolution = resolutions.getIfPresent(key);
      resolution = resolution != null ? resolution : resolveBlock(head, key);
      hasFinalBlock |= resolution.getStatus() == Wire.BlockResolution.Status.STATUS_FINAL;
      if (resolution.getStatus() == Wire.BlockResolution.Status.STATUS_DISPLACED
          || resolution.getLacksCulprits()) {
        displacedEpochs.add(key.certificateEpoch);
      }
      response.addResolutions(resolution);
    }
    if (checkpointId != null && hasFinalBlock) {
      BlockProof checkpoint = chain.findBlockProof(head, checkpointId);
      response.setCheckpoint(
          checkpoint == null
              ? ByteString.EMPTY
              : WireCodec.encodeValue(checkpoint.withWinnerPath(null)));
    }
    displacedEpochs.stream()
        .flatMap(epoch -> chain.createReader(head).listCauses(epoch).stream())
        .distinct()
        .forEach(proof -> response.addProofs(WireCodec.encodeValue(proof)));
    return response.build();
  }

  public Wire.SubmitReceiptResponse submitReceipt(
      Wire.SubmitReceiptRequest request, CallerIdentity caller) {
    ChainHead head = views.getReadableHead();
    Receipt receipt = WireCodec.decodeValue(request.getReceipt(), Receipt::read);
    Certificate certificate = receipt.blockProof().certificate();
    boolean isEvidence = branches.isEvidence(head, certificate);
    if (isEvidence || !request.getEvidenceOnly()) {
      receipt.verify(head.history());
    }
    if (isEvidence) {
      Principal principal = caller.principal();
      int presenter = principal == null ? LateCertificates.ANONYMOUS : principal.getBank();
      branches.presentCertificate(head, certificate, presenter).join();
    }
    Wire.SubmitReceiptResponse.Builder response = Wire.SubmitReceiptResponse.newBuilder();
    if (request.getEvidenceOnly()) {
      return response.setView(views.createView(head, host.getStatus().state())).build();
    }
    ChainReader reader = chain.createReader(head);

    // A path to its own epoch's winner keeps a receipt final through all later epochs.
    BlockProof own = reader.addWinnerPath(receipt.blockProof());
    BlockProof proof =
        receipt.getEpoch() < head.history().getEpoch()
                && head.history().classifyBlockProof(own) == BlockVerdict.FINAL
            ? own
            : reader.findBlockProof(receipt.blockProof().header());
    ReversalProof reversal =
        proof == null
            ? reader.findReversalProof(receipt, request.getAcceptsMissingCulprits())
            : null;
    if (proof != null) {
      response.setBlockProof(WireCodec.encodeValue(proof));
    } else if (reversal != null) {
      response.setReversalProof(
          WireCodec.encodeValue(Disclosure.restrictReversal(reversal, caller::isOfBank)));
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
      case UPGRADE -> {
        UpgradeApproval approval =
            WireCodec.decodeValue(request.getUpgrade(), UpgradeApproval::read);
        approval.verify(history);
        chain.runOnCore(replica -> replica.submitUpgrade(approval)).join();
      }
      case PROOF -> {
        Proof proof = WireCodec.decodeValue(request.getProof(), Proof::read);
        proof.verify(history.getVerifier());
        chain.runOnCore(replica -> replica.submitProof(proof)).join();
      }
      case ADMIN_ENTRIES, ADMIN_LOOKUPS -> {
        boolean isLookup = request.hasAdminLookups();
        return new AdminRelay(host, views, chain, relayQuota)
            .relayEntries(
                isLookup ? request.getAdminLookups() : request.getAdminEntries(), isLookup);
      }
      case DOCUMENT_NOT_SET -> throw new InvalidDataException("the request has no document");
    }
    return Wire.SubmitGovernanceResponse.getDefaultInstance();
  }

  private Wire.BlockResolution resolveBlock(ChainHead head, ResolutionKey key) {
    BlockId id = key.id;
    int epoch = key.certificateEpoch;
    BlockId committedId = chain.getStore().getCommittedId(id.height());
    ChainReader reader = chain.createReader(head);
    boolean isClosed = epoch >= 0 && epoch < head.history().getEpoch() && reader.isReconciled();
    Wire.BlockResolution.Builder resolution = Wire.BlockResolution.newBuilder();
    if (id.equals(committedId)) {
      BlockProof proof =
          id.height() <= key.checkpointHeight ? chain.findBlockProof(head, id) : null;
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
    } else if (!isClosed) {
      return resolution.setStatus(Wire.BlockResolution.Status.STATUS_CONFLICTING).build();
    } else {
      try {
        resolution.setDisplacement(
            WireCodec.encodeDisplacement(reader.readDisplacement(epoch, id.height())));
      } catch (DataUnavailableException exception) {
        return resolution.setStatus(Wire.BlockResolution.Status.STATUS_CONFLICTING).build();
      }
      if (reader.findCauses(epoch) == null) {
        return resolution
            .setStatus(Wire.BlockResolution.Status.STATUS_CONFLICTING)
            .setLacksCulprits(true)
            .build();
      }
      resolution.setStatus(Wire.BlockResolution.Status.STATUS_DISPLACED);
    }
    Wire.BlockResolution proven = resolution.build();
    resolutions.put(key, proven);
    return proven;
  }
}

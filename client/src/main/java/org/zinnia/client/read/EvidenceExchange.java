package org.zinnia.client.read;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventId;
import org.zinnia.client.QueryClient.ReceiptStatus;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Sends receipts, proofs and governance documents to every replica, and collects their proofs.
 * Thread-safe.
 */
public final class EvidenceExchange {
  private final RuntimeCore runtime;
  private final QueryRouter router;

  public EvidenceExchange(QueryRouter router) {
    runtime = router.getRuntime();
    this.router = router;
  }

  public List<Proof> listProofs() {
    router.listEpochs();
    List<List<Proof>> answers =
        router
            .createEpochsFanOut()
            .collectAnswers(
                response -> {
                  List<Proof> decoded = WireCodec.decodeProofs(response.getProofsList());
                  decoded.forEach(proof -> proof.verify(runtime.getHistory().getVerifier()));
                  return decoded;
                });
    EpochHistory history = runtime.getHistory();
    List<Proof> candidates = new ArrayList<>();
    history.getRecords().forEach(record -> candidates.addAll(record.getAllProofs()));
    answers.forEach(candidates::addAll);
    // A culprit can sign any number of proofs, also for future epochs and with other keys.
    SetMultimap<Integer, PublicKey> keysByEpoch = HashMultimap.create();
    List<Proof> proofs = new ArrayList<>();
    for (Proof proof : candidates) {
      if (keysByEpoch.putAll(
          Math.min(proof.first().epoch(), history.getEpoch() + 1),
          Sets.filter(Proof.collectKeys(List.of(proof)), key -> history.findBank(key) != null))) {
        proofs.add(proof);
      }
    }
    return proofs;
  }

  public @Nullable ReceiptStatus submitReceipt(Receipt receipt) {
    Wire.SubmitReceiptRequest request =
        Wire.SubmitReceiptRequest.newBuilder()
            .setKnownEpoch(router.getEpoch())
            .setReceipt(WireCodec.encodeValue(receipt))
            .build();
    List<ReceiptStatus> statuses =
        router
            .createFanOut(
                GatewayServiceGrpc.getSubmitReceiptMethod(),
                request,
                Wire.SubmitReceiptResponse::getView)
            .collectAnswers(response -> verifyReceiptStatus(receipt, response))
            .stream()
            .filter(
                status -> {
                  Receipt surviving =
                      status.reversal() != null ? status.reversal().current() : status.inHistory();
                  return surviving == null
                      || classifyReceipt(surviving) != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
                })
            .toList();
    // The replicas of one branch of a fork hold a block that is displaced later.
    List<ReversalProof> reversals =
        statuses.stream().map(ReceiptStatus::reversal).filter(Objects::nonNull).toList();
    if (!reversals.isEmpty()) {
      ReversalProof reversal = selectReversal(reversals);
      return reversal == null ? null : new ReceiptStatus(null, reversal);
    }
    return statuses.stream()
        .max(
            Comparator.comparing(
                status ->
                    classifyReceipt(Objects.requireNonNull(status.inHistory()))
                        == BlockVerdict.FINAL))
        .orElse(null);
  }

  /**
   * Returns one that proves its disposition, or else the claim that most replicas make. Returns
   * null if all of those can be faulty, unless the caller has chosen a single replica.
   */
  private @Nullable ReversalProof selectReversal(List<ReversalProof> reversals) {
    EpochHistory history = runtime.getHistory();
    List<Optional<EventId>> claims = reversals.stream().map(EvidenceExchange::getClaim).toList();
    ReversalProof selected =
        Collections.max(
            reversals,
            Comparator.comparing((ReversalProof reversal) -> reversal.isDispositionProven(history))
                .thenComparingInt(reversal -> Collections.frequency(claims, getClaim(reversal))));
    int requiredCount =
        Math.min(
            router.listBanks().size(),
            Thresholds.getConfirmationCount(history.getCommittee().getSize()));
    return selected.isDispositionProven(history)
            || Collections.frequency(claims, getClaim(selected)) >= requiredCount
        ? selected
        : null;
  }

  private static Optional<EventId> getClaim(ReversalProof reversal) {
    return Optional.ofNullable(reversal.current()).map(EventId::of);
  }

  public int submitGovernance(Wire.SubmitGovernanceRequest.Builder request) {
    return router
        .createFanOut(
            GatewayServiceGrpc.getSubmitGovernanceMethod(),
            request.build(),
            unused -> Wire.ReplicaView.getDefaultInstance())
        .collectAnswers(response -> response)
        .size();
  }

  private @Nullable ReceiptStatus verifyReceiptStatus(
      Receipt receipt, Wire.SubmitReceiptResponse response) {
    if (response.hasBlockProof()) {
      BlockProof proof = WireCodec.decodeValue(response.getBlockProof(), BlockProof::read);
      InvalidDataException.require(
          proof.header().equals(receipt.blockProof().header()), "the proof is of another block");
      Receipt upgraded =
          new Receipt(
              receipt.content(),
              receipt.outcome(),
              receipt.leafIndex(),
              receipt.resultsPath(),
              proof);
      upgraded.verify(runtime.getHistory());
      return new ReceiptStatus(upgraded, null);
    }
    if (response.hasReversalProof()) {
      ReversalProof proof = WireCodec.decodeValue(response.getReversalProof(), ReversalProof::read);
      InvalidDataException.require(
          Arrays.equals(proof.displacedReceipt().encode(), receipt.encode()),
          "the reversal proof is of another receipt");
      proof.verify(runtime.getHistory());
      return new ReceiptStatus(null, KeyReuse.omitLaterOrder(proof));
    }
    return null;
  }

  private BlockVerdict classifyReceipt(Receipt receipt) {
    return runtime.getHistory().classifyBlockProof(receipt.blockProof());
  }
}

package org.zinnia.simulator.gateway;

import io.grpc.Status;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.receipt.Receipt;

/**
 * A replica's end of one submit stream. It has the node's admission rule and receipts, but polls in
 * place of the node's threads and batcher.
 */
final class SubmitEndpoint {
  private static final long EXPIRY_MILLIS = 10_000;
  private static final int RETRY_AFTER_MILLIS = 200;

  private final ReplicaApi api;
  private final Principal principal;

  /** The admission time of each entry that has no answer. */
  private final NavigableMap<Long, Long> pendingMillis = new TreeMap<>();

  /** The blocks of the saved receipts that were sent, until their final proofs follow. */
  private final Set<BlockHeader> savedBlocks = new LinkedHashSet<>();

  private Wire.SubmitResponse.Builder response = Wire.SubmitResponse.newBuilder();
  private Wire.ReplicaView sentView = Wire.ReplicaView.getDefaultInstance();
  private int knownEpoch;

  SubmitEndpoint(ReplicaApi api, Principal principal) {
    this.api = api;
    this.principal = principal;
  }

  void acceptRequest(Wire.SubmitRequest request, long nowMillis) {
    knownEpoch = Math.max(knownEpoch, request.getKnownEpoch());
    request.getLookupSequencesList().forEach(this::answerLookup);
    if (request.getEntries().isEmpty()) {
      return;
    }
    ReplicaStatus status = api.host.getStatus();
    Batch batch = Batch.decodeLegacyEntries(status.epoch(), 0, request.getEntries().toByteArray());
    api.host.getGatewayKeys().checkSignatures(batch);
    Admission admission =
        api.views.isWritable(status)
            ? api.host.callReplica(replica -> Admission.admitEntries(replica, batch)).join()
            : null;
    for (int index = 0; index < batch.getEntryCount(); index++) {
      Wire.Refusal.Reason reason =
          admission == null
              ? Wire.Refusal.Reason.REASON_NOT_WRITABLE
              : admission.findRefusal(index);
      if (reason == null) {
        pendingMillis.put(batch.getSequence(index), nowMillis);
      } else {
        addRefusal(batch.getSequence(index), reason);
      }
    }
  }

  /** Returns null if the replica has nothing to say. */
  Wire.@Nullable SubmitResponse pollResponse(long nowMillis) {
    if (!principal.isValid(api.host)) {
      throw Status.UNAUTHENTICATED.asRuntimeException();
    }
    for (long sequence : List.copyOf(pendingMillis.keySet())) {
      if (addReceipt(sequence)) {
        pendingMillis.remove(sequence);
      } else if (nowMillis - pendingMillis.getOrDefault(sequence, nowMillis) > EXPIRY_MILLIS) {
        pendingMillis.remove(sequence);
        addRefusal(sequence, Wire.Refusal.Reason.REASON_EXPIRED);
      }
    }
    for (BlockHeader header : List.copyOf(savedBlocks)) {
      if (header.height() <= createReader().getFinalHeight()) {
        savedBlocks.remove(header);
        Optional.ofNullable(createReader().findBlockProof(header))
            .map(WireCodec::encodeValue)
            .ifPresent(response::addFinalProofs);
      }
    }
    Wire.SubmitResponse answers = response.build();
    response = Wire.SubmitResponse.newBuilder();
    Wire.ReplicaView view = api.views.createView(api.host.getHead(), knownEpoch).build();
    if (answers.getSerializedSize() == 0
        && view.getState() == sentView.getState()
        && view.getEpoch() == sentView.getEpoch()) {
      return null;
    }
    sentView = view;
    knownEpoch += view.getEpochRecordsCount();
    return answers.toBuilder().setView(view).build();
  }

  private void answerLookup(long sequence) {
    if (!api.host.getStatus().isReadable()) {
      addRefusal(sequence, Wire.Refusal.Reason.REASON_NOT_WRITABLE);
    } else if (createReader()
        .isUnused(EntryKey.of(principal.gatewayId(), EntryId.ofSequence(sequence)))) {
      response.addUnusedSequences(sequence);
    } else if (!addReceipt(sequence)) {
      addRefusal(sequence, Wire.Refusal.Reason.REASON_EXPIRED);
    }
  }

  private boolean addReceipt(long sequence) {
    Receipt receipt = createReader().findReceipt(principal.gatewayId(), sequence);
    if (receipt != null) {
      response.addBlocks(encodeReceipt(receipt));
      if (!receipt.blockProof().isFinal()) {
        savedBlocks.add(receipt.blockProof().header());
      }
    }
    return receipt != null;
  }

  static Wire.BlockReceipts encodeReceipt(Receipt receipt) {
    return WireCodec.encodeBlockProof(receipt.blockProof()).toBuilder()
        .addResults(
            WireCodec.encodeResult(
                WireCodec.encodeValue(receipt.content()),
                receipt.outcome(),
                receipt.leafIndex(),
                receipt.resultsPath()))
        .build();
  }

  private void addRefusal(long sequence, Wire.Refusal.Reason reason) {
    response
        .addRefusalsBuilder()
        .addSequences(sequence)
        .setReason(reason)
        .setState(ReplicaViews.encodeState(api.host.getStatus().state()))
        .setRetryable(reason != Wire.Refusal.Reason.REASON_UNKNOWN_KEY)
        .setRetryAfterMillis(RETRY_AFTER_MILLIS);
  }

  private ChainReader createReader() {
    return api.chain.createReader(api.host.getHead());
  }
}

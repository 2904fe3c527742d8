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
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.node.gateway.common.HorizonProver;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.Refusals;
import org.zinnia.node.gateway.common.RepeatAllowance;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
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

  private final ReplicaApi api;
  private final Principal principal;

  /** The admission time of each entry that has no answer. */
  private final NavigableMap<EntryId, Long> pendingMillis = new TreeMap<>();

  private final HorizonProver horizonProver = new HorizonProver();
  private final RepeatAllowance repeatAllowance = new RepeatAllowance();

  /** The blocks of the saved receipts that were sent, until their final proofs follow. */
  private final Set<BlockHeader> savedBlocks = new LinkedHashSet<>();

  private Wire.SubmitResponse.Builder response = Wire.SubmitResponse.newBuilder();
  private Wire.ReplicaView sentView = Wire.ReplicaView.getDefaultInstance();
  private int knownEpoch;
  private int round;
  private Wire.Refusal.@Nullable Reason roundRefusal;

  SubmitEndpoint(ReplicaApi api, Principal principal) {
    this.api = api;
    this.principal = principal;
  }

  void acceptRequest(Wire.SubmitRequest request, long nowMillis) {
    knownEpoch = Math.max(knownEpoch, request.getKnownEpoch());
    if (request.getRound() > round || (request.getRound() == 0 && !request.getGroups().isEmpty())) {
      round = request.getRound();
      roundRefusal = null;
    }
    WireCodec.decodeIds(request.getLookupIds()).forEach(this::answerLookup);
    if (request.getGroups().isEmpty()) {
      return;
    }
    ReplicaStatus status = api.host.getStatus();
    Batch batch = Admission.decodeGroups(request.getGroups(), status.epoch());
    Admission admission = api.views.isWritable(status) ? admitGroups(batch) : null;
    for (int index = 0; index < batch.getEntryCount(); index++) {
      Wire.Refusal.Reason reason =
          admission == null
              ? Wire.Refusal.Reason.REASON_NOT_WRITABLE
              : admission.findRefusal(index);
      if (reason == null) {
        pendingMillis.put(batch.getId(index), nowMillis);
      } else {
        addRefusal(batch.getId(index), reason);
      }
    }
  }

  private void answerLookup(EntryId id) {
    if (!api.views.isWritable(api.host.getStatus())) {
      response.addRefusals(createRefusal(id, Wire.Refusal.Reason.REASON_NOT_WRITABLE));
    } else if (!addReceipt(id)) {
      addMissingId(response, id);
    }
  }

  static void addMissingId(Wire.SubmitResponse.Builder response, EntryId id) {
    response.setMissingIds(response.getMissingIds().concat(WireCodec.encodeValue(id)));
  }

  private Admission admitGroups(Batch batch) {
    Admission admission = new Admission(api.host, batch);
    Admission.Order order =
        new Admission.Order() {
          @Override
          public Wire.Refusal.@Nullable Reason findEarlierRefusal(int group) {
            return roundRefusal;
          }

          @Override
          public void recordRefusal(int group, Wire.Refusal.Reason reason) {
            endRound(reason);
          }

          @Override
          public RepeatAllowance getRepeatAllowance(int group) {
            return repeatAllowance;
          }
        };
    return api.host.callReplica(replica -> admission.admitGroups(replica, order)).join();
  }

  private void endRound(Wire.Refusal.Reason reason) {
    if (round > 0 && roundRefusal == null) {
      roundRefusal = Refusals.getReasonOfLaterGroups(reason);
    }
  }

  /** Returns null if the replica has nothing to say. */
  Wire.@Nullable SubmitResponse pollResponse(long nowMillis) {
    if (!principal.isValid(api.host)) {
      throw Status.UNAUTHENTICATED.asRuntimeException();
    }
    for (EntryId id : List.copyOf(pendingMillis.keySet())) {
      if (addReceipt(id)) {
        pendingMillis.remove(id);
      } else if (nowMillis - pendingMillis.getOrDefault(id, nowMillis) > EXPIRY_MILLIS) {
        pendingMillis.remove(id);
        addRefusal(id, Wire.Refusal.Reason.REASON_EXPIRED);
      }
    }
    if (horizonProver.updateProof(api.host.getStore(), api.host.getHead())) {
      response.setHorizonProof(horizonProver.getProof());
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

  private boolean addReceipt(EntryId id) {
    ResultReader.Result result =
        api.chain.getResults().findCommittedResult(EntryKey.of(principal.gatewayId(), id));
    ChainReader reader = createReader();
    BlockProof proof =
        result == null
                || (!id.isSequence() && result.getHeader().height() <= reader.getForgottenHeight())
            ? null
            : reader.findBlockProof(result.getHeader());
    Receipt receipt = result == null || proof == null ? null : result.createReceipt(proof);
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

  private void addRefusal(EntryId id, Wire.Refusal.Reason reason) {
    endRound(reason);
    response.addRefusals(createRefusal(id, reason).setRound(round));
  }

  private Wire.Refusal.Builder createRefusal(EntryId id, Wire.Refusal.Reason reason) {
    return Refusals.createRefusal(reason)
        .setIds(WireCodec.encodeValue(id))
        .setState(ReplicaViews.encodeState(api.host.getStatus().state()));
  }

  private ChainReader createReader() {
    return api.chain.createReader(api.host.getHead());
  }
}

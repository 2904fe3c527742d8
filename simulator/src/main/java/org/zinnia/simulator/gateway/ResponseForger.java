package org.zinnia.simulator.gateway;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** What malicious replicas tell gateways. They know every response that any replica has sent. */
final class ResponseForger {
  private enum ResponseFault {
    SILENCE,
    /** Claims to be current and writable in the epoch that the caller knows. */
    HIDDEN_EPOCH,
    FALSE_REFUSAL,
    WITHHELD_RECEIPT,
    /** Sends the first receipt of an id again, which a recovery may have displaced. */
    OLD_RECEIPT,
    /** Sends a final rejection under the keys of an epoch that the caller knows to be closed. */
    FORGED_RECEIPT,
    /** Sends no horizon, an outdated one, or one that the keys of a closed epoch have signed. */
    FALSE_HORIZON,
    FALSE_NUMBERS,
    FALSE_RESOLUTION,
    OMITTED_EVENT,
    OMITTED_REVERSAL,
    FALSE_FINAL_HEIGHT,
    STALLED_FEED
  }

  private final Cluster cluster;
  private final RandomGenerator random;
  private final double lieProbability;
  private final Map<EntryKey, Receipt> firstReceipts = new LinkedHashMap<>();
  private ByteString firstHorizonProof = ByteString.EMPTY;

  ResponseForger(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    lieProbability = random.nextDouble(0.6);
  }

  /** Chooses the lies of one call. */
  Conversation startConversation(Host host) {
    Set<ResponseFault> faults = EnumSet.noneOf(ResponseFault.class);
    for (ResponseFault fault : ResponseFault.values()) {
      // These two would hide most of the others.
      boolean isRare = fault == ResponseFault.SILENCE || fault == ResponseFault.STALLED_FEED;
      if (random.nextDouble() < (isRare ? lieProbability / 4 : lieProbability)) {
        faults.add(fault);
      }
    }
    return new Conversation(host, faults);
  }

  void recordResponse(Object response) {
    if (response instanceof Wire.SubmitResponse submitted) {
      if (firstHorizonProof.isEmpty()) {
        firstHorizonProof = submitted.getHorizonProof();
      }
      for (Wire.BlockReceipts block : submitted.getBlocksList()) {
        Receipt receipt =
            WireCodec.decodeResult(
                block.getResults(0),
                WireCodec.decodeValue(block.getBlockProof(), BlockProof::read));
        firstReceipts.putIfAbsent(receipt.content().getKey(), receipt);
      }
    }
  }

  private Receipt forgeRejection(EntryContent content) {
    Outcome outcome = Outcome.REJECTED_INSUFFICIENT_FUNDS;
    return new Receipt(
        content, outcome, 0, List.of(), forgeBlockProof(content.hashResult(outcome)));
  }

  /** Returns a final block of epoch 0, by whose horizon every order is too old. */
  private BlockProof forgeBlockProof(Digest resultsRoot) {
    EpochHistory genesis = cluster.getGenesisHistory();
    BlockHeader header =
        new BlockHeader(
            genesis.getChainId(),
            0,
            Instance.MAIN,
            1,
            1,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            resultsRoot,
            1,
            Digest.ZERO,
            1,
            0,
            BlockHeader.CURRENT_RULES,
            0,
            new Horizon(1, 1L << 50));
    Statement statement =
        Statement.forAttestation(0, header.computeId(), Digest.ZERO)
            .withKind(StatementKind.CONFIRM);
    Certificate certificate =
        Certificate.of(
            statement,
            genesis.getCommittee().getBanks(),
            bank ->
                SimulatedConsortium.getReplicaKey(bank)
                    .sign(statement.createSignedBytes(genesis.getChainId())));
    return new BlockProof(header, null, certificate);
  }

  /** The lies of one call. */
  final class Conversation {
    private final Host host;
    private final Set<ResponseFault> faults;
    private final List<EntryContent> submitted = new ArrayList<>();
    private final List<EntryId> lookupIds = new ArrayList<>();
    private int round;
    private Object request = Wire.GetStatusRequest.getDefaultInstance();
    private int knownEpoch;

    private Conversation(Host host, Set<ResponseFault> faults) {
      this.host = host;
      this.faults = faults;
    }

    /** Returns false to ignore the request. Evidence would make the replica end its own attack. */
    boolean acceptRequest(Object next) {
      request = next;
      com.google.protobuf.Message message = (com.google.protobuf.Message) next;
      knownEpoch =
          (Integer) message.getField(message.getDescriptorForType().findFieldByName("known_epoch"));
      if (next instanceof Wire.SubmitRequest submit) {
        lookupIds.addAll(WireCodec.decodeIds(submit.getLookupIds()));
      }
      if (next instanceof Wire.SubmitRequest submit && !submit.getGroups().isEmpty()) {
        round = submit.getRound();
        Batch batch = Admission.decodeGroups(submit.getGroups(), 0);
        IntStream.range(0, batch.getEntryCount())
            .mapToObj(batch::getContent)
            .forEach(submitted::add);
        if (faults.contains(ResponseFault.SILENCE)) {
          IntStream.range(0, batch.getGroupCount())
              .mapToObj(batch::getGroup)
              .forEach(cluster::addWithheldGroup);
        }
      }
      return !faults.contains(ResponseFault.SILENCE)
          && !(next instanceof Wire.SubmitReceiptRequest);
    }

    Object alterResponse(Object response) {
      return switch (response) {
        case Wire.SubmitResponse answer ->
            alterReceipts(answer.toBuilder().setView(alterView(answer.getView())));
        case Wire.GetStatusResponse answer ->
            answer.toBuilder()
                .setView(alterView(answer.getView()))
                .setWritable(answer.getWritable() || faults.contains(ResponseFault.HIDDEN_EPOCH))
                .build();
        case Wire.ListEpochsResponse answer ->
            answer.toBuilder().setView(alterView(answer.getView())).build();
        case Wire.GetGatewayResponse answer ->
            alterNumbers(answer.toBuilder().setView(alterView(answer.getView())));
        case Wire.GetTransferResponse answer ->
            alterTransfer(answer.toBuilder().setView(alterView(answer.getView())));
        case Wire.FindPaymentsResponse answer ->
            alterPayments(answer.toBuilder().setView(alterView(answer.getView())));
        case Wire.ResolveBlocksResponse answer ->
            alterResolutions(answer.toBuilder().setView(alterView(answer.getView())));
        case Wire.EventBatch answer ->
            alterEvents(answer.toBuilder().setView(alterView(answer.getView())));
        default -> response;
      };
    }

    private Wire.ReplicaView alterView(Wire.ReplicaView view) {
      return faults.contains(ResponseFault.HIDDEN_EPOCH)
          ? Wire.ReplicaView.newBuilder()
              .setState(Wire.ReplicaState.REPLICA_STATE_ACTIVE)
              .setEpoch(knownEpoch)
              .setHeight(view.getHeight())
              .build()
          : view;
    }

    private Wire.SubmitResponse alterReceipts(Wire.SubmitResponse.Builder response) {
      if (faults.contains(ResponseFault.WITHHELD_RECEIPT)
          || faults.contains(ResponseFault.FALSE_REFUSAL)) {
        response.clearBlocks().clearFinalProofs();
      }
      if (faults.contains(ResponseFault.FALSE_HORIZON)) {
        response.setHorizonProof(
            knownEpoch > 0 && random.nextBoolean()
                ? WireCodec.encodeValue(forgeBlockProof(Digest.ZERO))
                : firstHorizonProof);
      }
      alterLookups(response);
      for (EntryContent content : submitted) {
        Receipt old = firstReceipts.get(content.getKey());
        if (faults.contains(ResponseFault.FORGED_RECEIPT) && knownEpoch > 0) {
          response.addBlocks(0, SubmitEndpoint.encodeReceipt(forgeRejection(content)));
        } else if (faults.contains(ResponseFault.OLD_RECEIPT) && old != null) {
          response.addBlocks(0, SubmitEndpoint.encodeReceipt(old));
        } else if (faults.contains(ResponseFault.FALSE_REFUSAL)) {
          response
              .addRefusalsBuilder()
              .setIds(WireCodec.encodeValue(content.id()))
              .setRound(round)
              .setReasonValue(
                  random.nextInt(Wire.Refusal.Reason.REASON_WRONG_IMPORT_PHASE_VALUE + 1))
              .setRetryable(random.nextInt(4) > 0)
              .setRetryAfterMillis(1 << random.nextInt(20));
        }
      }
      submitted.clear();

      return response.build();
    }

    private void alterLookups(Wire.SubmitResponse.Builder response) {
      for (Receipt old : lookupIds.isEmpty() ? List.<Receipt>of() : firstReceipts.values()) {
        if (!lookupIds.contains(old.content().id())) {
          continue;
        }
        if (faults.contains(ResponseFault.FORGED_RECEIPT) && knownEpoch > 0) {
          response.addBlocks(0, SubmitEndpoint.encodeReceipt(forgeRejection(old.content())));
        } else if (faults.contains(ResponseFault.OLD_RECEIPT)) {
          response.addBlocks(0, SubmitEndpoint.encodeReceipt(old));
        }
      }
      if (faults.contains(ResponseFault.FALSE_REFUSAL)) {
        lookupIds.forEach(id -> SubmitEndpoint.addMissingId(response, id));
      }
      lookupIds.clear();
    }

    /**
     * More replicas than the fault bound would delay an admin's choice of a number, so only one
     * inflates.
     */
    private Wire.GetGatewayResponse alterNumbers(Wire.GetGatewayResponse.Builder response) {
      if (faults.contains(ResponseFault.FALSE_NUMBERS)) {
        response.clearGateways();
        if (host.getBank() == cluster.getOptions().malicious().toArray()[0]
            && random.nextBoolean()) {
          response.addGatewaysBuilder().addUsedSequencesBuilder().setEnd(1L << random.nextInt(40));
        }
      }
      return response.build();
    }

    private Wire.GetTransferResponse alterTransfer(Wire.GetTransferResponse.Builder response) {
      Receipt old =
          response.getReceipt().isEmpty()
              ? null
              : firstReceipts.get(
                  WireCodec.decodeValue(response.getReceipt(), Receipt::read).content().getKey());
      if (faults.contains(ResponseFault.WITHHELD_RECEIPT)) {
        response.clearReceipt();
      } else if (old != null && faults.contains(ResponseFault.FORGED_RECEIPT) && knownEpoch > 0) {
        response.setReceipt(WireCodec.encodeValue(forgeRejection(old.content())));
      } else if (old != null && faults.contains(ResponseFault.OLD_RECEIPT)) {
        response.setReceipt(WireCodec.encodeValue(old));
      }
      return response.build();
    }

    private Wire.FindPaymentsResponse alterPayments(Wire.FindPaymentsResponse.Builder response) {
      if (faults.contains(ResponseFault.WITHHELD_RECEIPT)) {
        response.clearBlocks();
      }
      Wire.FindPaymentsRequest query = (Wire.FindPaymentsRequest) request;
      for (Receipt old : firstReceipts.values()) {
        if (!isRequested(query, old.content())) {
          continue;
        }
        if (faults.contains(ResponseFault.FORGED_RECEIPT) && knownEpoch > 0) {
          response.addBlocks(0, SubmitEndpoint.encodeReceipt(forgeRejection(old.content())));
        } else if (faults.contains(ResponseFault.OLD_RECEIPT)) {
          response.addBlocks(0, SubmitEndpoint.encodeReceipt(old));
        }
      }
      return response.build();
    }

    /** Matches a query for one id or one reference. */
    private static boolean isRequested(Wire.FindPaymentsRequest query, EntryContent content) {
      return query.getIds().equals(WireCodec.encodeValue(content.id()))
          || (content.operation() instanceof Operation.Transfer transfer
              && query
                  .getReferences()
                  .equals(
                      WireCodec.encodeValue(
                          new EntryId(
                              transfer.reference().getMostSignificantBits(),
                              transfer.reference().getLeastSignificantBits()))));
    }

    private Wire.ResolveBlocksResponse alterResolutions(
        Wire.ResolveBlocksResponse.Builder response) {
      if (faults.contains(ResponseFault.FALSE_RESOLUTION)) {
        response
            .getResolutionsBuilderList()
            .forEach(
                resolution ->
                    resolution.setStatusValue(
                        random.nextInt(Wire.BlockResolution.Status.STATUS_DISPLACED_VALUE + 1)));
      }
      return response.build();
    }

    private Wire.EventBatch alterEvents(Wire.EventBatch.Builder batch) {
      if (faults.contains(ResponseFault.STALLED_FEED)) {
        batch
            .clearBlocks()
            .clearDisplaced()
            .setCursor(((Wire.WatchEventsRequest) request).getCursor());
      }
      if (faults.contains(ResponseFault.OMITTED_EVENT)
          && batch.getBlocksCount() > 0
          && random.nextBoolean()) {
        batch.removeBlocks(random.nextInt(batch.getBlocksCount()));
      }
      if (faults.contains(ResponseFault.OMITTED_REVERSAL)) {
        batch.clearDisplaced();
      }
      if (faults.contains(ResponseFault.FALSE_FINAL_HEIGHT)) {
        batch.getCursorBuilder().setFinalHeight(batch.getCursor().getHeight());
      }
      return batch.build();
    }
  }
}

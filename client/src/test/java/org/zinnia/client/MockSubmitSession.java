package org.zinnia.client;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.Wire.Refusal.Reason;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** One submit stream of a {@link MockReplica}, with the rules for groups and rounds. */
final class MockSubmitSession {
  private final MockReplica replica;
  private int round;

  /** Why the current round has ended, or null. */
  private Reason roundRefusal;

  MockSubmitSession(MockReplica replica) {
    this.replica = replica;
  }

  static List<Group> decodeGroups(Wire.SubmitRequest request) {
    List<Group> groups = new ArrayList<>();
    ByteBuffer bytes = request.getGroups().asReadOnlyByteBuffer();
    for (int offset = 0; offset < bytes.remaining(); offset += groups.getLast().encode().length) {
      groups.add(
          Group.read(new ByteReader(request.getGroups().substring(offset).asReadOnlyByteBuffer())));
    }
    return groups;
  }

  Wire.SubmitResponse answerRequest(Wire.SubmitRequest request) {
    var response =
        Wire.SubmitResponse.newBuilder().setView(replica.createView(request.getKnownEpoch()));
    if (request.getRound() > round || (request.getRound() == 0 && !request.getGroups().isEmpty())) {
      round = request.getRound();
      roundRefusal = null;
    }
    List<Group> groups = decodeGroups(request);
    if (!groups.isEmpty()) {
      replica.requestWaitMillis = request.getWaitMillis();
    }
    for (Group group : groups) {
      answerGroup(group, groups.size() > 1 && group.equals(groups.getLast()), response);
    }
    WireCodec.decodeIds(request.getLookupIds()).forEach(id -> answerLookup(id, response));
    Optional.ofNullable(replica.forgedHorizonProof)
        .or(() -> Optional.ofNullable(replica.chain.findHorizonProof()))
        .ifPresent(proof -> response.setHorizonProof(WireCodec.encodeValue(proof)));
    return response
        .setOverCapacity(replica.isOverCapacity)
        .setQueuedCount(replica.queuedCount)
        .build();
  }

  private void answerLookup(EntryId id, Wire.SubmitResponse.Builder response) {
    replica.lookupIdCount.incrementAndGet();
    Receipt receipt = replica.chain.findReceipt(EntryKey.of(MockChain.GATEWAY_ID, id));
    Reason refusal = replica.refusesLookups ? Reason.REASON_OVERLOADED : findReplicaRefusal(false);
    if (refusal != null) {
      response
          .addRefusalsBuilder()
          .setIds(WireCodec.encodeValue(id))
          .setReason(refusal)
          .setState(response.getView().getState())
          .setRetryable(isRetryable(refusal));
    } else if (replica.behavior == MockReplica.Behavior.SILENT || replica.omitsLookups) {
      return;
    } else if (receipt == null || replica.deniesLookups) {
      response.setMissingIds(response.getMissingIds().concat(WireCodec.encodeValue(id)));
    } else {
      response.addBlocks(replica.encodeReceipt(receipt));
    }
  }

  private void answerGroup(
      Group group, boolean isLastOfSeveral, Wire.SubmitResponse.Builder response) {
    InvalidDataException.require(
        LibraryVerifier.INSTANCE.verify(
            MockChain.createKey("gateway").getPublicKey(),
            group.createSignedBytes(replica.chain.getHistory().getChainId()),
            group.signature()),
        "the group has an invalid signature");
    replica.groups.add(group);
    if (replica.forgedReceipt != null) {
      response.addBlocks(replica.encodeReceipt(replica.forgedReceipt));
    }
    List<EntryContent> contents =
        IntStream.range(0, group.items().size()).mapToObj(group::getContent).toList();
    replica.entryCount.addAndGet(contents.size());
    contents.forEach(replica.onEntry);
    contents =
        contents.stream()
            .filter(content -> replica.chain.getArrivalIndex(content.id()) != replica.omittedIndex)
            .filter(replica.isOmitted.negate())
            .toList();
    Reason refusal =
        contents.stream().anyMatch(replica.isCensored)
            ? replica.censorReason
            : findReplicaRefusal(isLastOfSeveral);
    if (refusal != null) {
      contents.forEach(content -> addRefusal(response, content, refusal));
    } else if (replica.state == Wire.ReplicaState.REPLICA_STATE_ACTIVE
        && replica.behavior != MockReplica.Behavior.SILENT
        && replica.behavior != MockReplica.Behavior.FORGE_EPOCH_RECORD) {
      answerEntries(group, contents, response);
    }
  }

  private Reason findReplicaRefusal(boolean isLastOfSeveral) {
    if (replica.state != Wire.ReplicaState.REPLICA_STATE_ACTIVE) {
      return replica.holdsEntries ? null : Reason.REASON_NOT_WRITABLE;
    }
    if (replica.isKeyRevoked) {
      return Reason.REASON_UNKNOWN_KEY;
    }
    return switch (replica.behavior) {
      case CLAIM_CONFLICT -> Reason.REASON_NOT_WRITABLE;
      case CLAIM_OVERLOAD -> Reason.REASON_OVERLOADED;
      case CLAIM_UNKNOWN_KEY -> Reason.REASON_UNKNOWN_KEY;
      default -> replica.refusesLastEntry && isLastOfSeveral ? Reason.REASON_OVERLOADED : null;
    };
  }

  /** A used id gets its receipt. The others execute only if nothing in their group is left out. */
  private void answerEntries(
      Group group, List<EntryContent> contents, Wire.SubmitResponse.Builder response) {
    List<EntryContent> unused = new ArrayList<>();
    for (EntryContent content : contents) {
      Receipt receipt = replica.chain.findReceipt(content.getKey());
      if (receipt == null) {
        unused.add(content);
      } else {
        response.addBlocks(replica.encodeReceipt(receipt));
      }
    }
    Reason earlierRefusal = roundRefusal;
    boolean isMixed =
        unused.size() < contents.size()
            || unused.stream().anyMatch(content -> findRefusal(group, content) != null);
    for (EntryContent content : unused) {
      Reason refusal = findRefusal(group, content);
      if (earlierRefusal != null) {
        addRefusal(
            response,
            content,
            isRetryable(earlierRefusal) ? earlierRefusal : Reason.REASON_MIXED_GROUP);
      } else if (refusal != null || isMixed) {
        addRefusal(
            response, content, Objects.requireNonNullElse(refusal, Reason.REASON_MIXED_GROUP));
        if (refusal == Reason.REASON_EXPIRED) {
          response.setDeferredIds(
              response.getDeferredIds().concat(WireCodec.encodeValue(content.id())));
        }
      } else {
        response.addBlocks(replica.encodeReceipt(executeEntry(content)));
      }
    }
  }

  private Reason findRefusal(Group group, EntryContent content) {
    Operation operation = content.operation();
    if (!replica.chain.acceptsGroup(group)) {
      return group.epoch() == replica.chain.getHistory().getEpoch()
          ? Reason.REASON_WRONG_HORIZON
          : Reason.REASON_WRONG_EPOCH;
    } else if (replica.isReadOnly) {
      return Reason.REASON_NOT_AUTHORIZED;
    } else if (replica.isImporting != operation instanceof Operation.Import) {
      return Reason.REASON_WRONG_IMPORT_PHASE;
    } else if (operation instanceof Operation.Transfer && replica.isBankSuspended) {
      return Reason.REASON_BANK_SUSPENDED;
    }
    return operation instanceof Operation.Transfer transfer
            && replica.defersTransfers
            && transfer.amount() > replica.transferLimit
        ? Reason.REASON_EXPIRED
        : null;
  }

  private Receipt executeEntry(EntryContent content) {
    if (replica.forgedChain != null) {
      replica.forgedChain.appendBlock(content, Outcome.APPLIED);
      replica.forgedChain.certifyCheckpoint();
      return replica.forgedChain.findReceipt(content.getKey());
    }
    if (replica.behavior != MockReplica.Behavior.FORGE_CERTIFICATE) {
      return replica.chain.executeEntry(content);
    }
    MockChain privateChain = new MockChain(replica.chain.getHistory().getGenesis());
    privateChain.appendBlock(content, Outcome.REJECTED_INSUFFICIENT_FUNDS);
    Receipt receipt = privateChain.findReceipt(content.getKey());
    Certificate twoSigners = receipt.blockProof().certificate().retainSigners(BankSet.of(0, 1));
    return receipt.withBlockProof(new BlockProof(receipt.blockProof().header(), null, twoSigners));
  }

  private static boolean isRetryable(Reason reason) {
    return reason != Reason.REASON_UNKNOWN_KEY
        && reason != Reason.REASON_NOT_AUTHORIZED
        && reason != Reason.REASON_WRONG_IMPORT_PHASE;
  }

  /** Joins the ids of one reason, as a replica does. */
  private void addRefusal(
      Wire.SubmitResponse.Builder response, EntryContent content, Reason reason) {
    roundRefusal = round == 0 ? null : Objects.requireNonNullElse(roundRefusal, reason);
    var refusal =
        response.getRefusalsBuilderList().stream()
            .filter(next -> next.getReason() == reason)
            .findFirst()
            .orElseGet(response::addRefusalsBuilder);
    refusal
        .setIds(refusal.getIds().concat(WireCodec.encodeValue(content.id())))
        .setReason(reason)
        .setRound(round)
        .setState(response.getView().getState())
        .setRetryable(isRetryable(reason))
        .setRetryAfterMillis(replica.retryAfterMillis);
  }
}

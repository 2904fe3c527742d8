package org.zinnia.node.gateway.query;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.Account;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Takes entries that an admin key signed offline. An entry's signature stands in for an access
 * token: it lets its holder submit that entry and read its receipt. Runs on query threads.
 */
record AdminRelay(ReplicaHost host, ReplicaViews views, ChainAccess chain, AdminRelayQuota quota) {
  /**
   * Returns the receipts of the committed entries, and submits the others unless {@code isLookup}.
   */
  Wire.SubmitGovernanceResponse relayEntries(Wire.AdminEntries request, boolean isLookup) {
    InvalidDataException.require(
        request.getEntriesCount() <= Limits.MAXIMUM_ADMIN_ENTRY_COUNT,
        "%d admin entries, expected at most %d",
        request.getEntriesCount(),
        Limits.MAXIMUM_ADMIN_ENTRY_COUNT);
    ChainHead head = views.getReadableHead();

    Wire.SubmitGovernanceResponse.Builder response = Wire.SubmitGovernanceResponse.newBuilder();
    List<Entry> pending = new ArrayList<>();
    List<Operation> committed = new ArrayList<>();
    for (Entry entry :
        request.getEntriesList().stream()
            .map(bytes -> WireCodec.decodeValue(bytes, Entry::read))
            .toList()) {
      EntryContent content = entry.content();
      authenticateEntry(entry, head.history());
      ResultReader.Result result = chain.getResults().requireCommittedResult(content.getKey(), 0);
      BlockProof proof =
          result == null ? null : chain.createReader(head).findBlockProof(result.getHeader());
      Receipt receipt = result == null || proof == null ? null : result.createReceipt(proof);
      if (receipt != null && receipt.content().equals(content)) {
        response.addReceipts(WireCodec.encodeValue(receipt));
        committed.add(content.operation());
      } else {
        InvalidDataException.require(
            receipt == null, "another entry has used sequence number %d", content.sequence());
        pending.add(entry);
      }
    }
    if (!pending.isEmpty() && !isLookup) {
      submitEntries(
          Batch.of(head.history().getEpoch(), 0, pending.stream().map(Group::of).toList()));
    } else if (pending.isEmpty() && !committed.isEmpty()) {
      boolean isInForce =
          host.callReplica(
                  replica ->
                      committed.stream().allMatch(operation -> isInForce(operation, replica)))
              .join();
      // A freeze or an epoch change can have come between the receipts and that read.
      Wire.ReplicaView view = views.createView(host.getHead(), host.getStatus().state());
      if (!head.isStale() && !view.getStale() && view.getEpoch() == head.history().getEpoch()) {
        response.setInForce(isInForce);
      }
    }
    return response.build();
  }

  private static boolean isInForce(Operation operation, Replica replica) {
    return switch (operation) {
      case Operation.ApproveSuspension approval ->
          replica.isBankSuspended(approval.bank()) == approval.isSuspended();
      case Operation.ApproveCreditLimit approval ->
          hasCreditLimit(replica, approval.accountId(), approval.creditLimit());
      case Operation.ApproveFundingAccount approval ->
          hasCreditLimit(replica, approval.accountId(), approval.creditLimit());
      case Operation.ApproveRetention approval ->
          replica.getRetention().equals(approval.retention());
      default -> true;
    };
  }

  private static boolean hasCreditLimit(Replica replica, long accountId, long creditLimit) {
    Account account = replica.readAccount(accountId).account();
    return account != null && account.creditLimit() == creditLimit;
  }

  /** An executed entry must get its receipt also after a rotation of the key that signed it. */
  private void authenticateEntry(Entry entry, EpochHistory history) {
    EntryContent content = entry.content();
    PublicKey key =
        Ids.getGatewayIndex(content.gatewayId()) == 0
            ? host.getGatewayKeys().getKey(content.gatewayId())
            : null;
    InvalidDataException.require(
        key != null
            && content.sequence() >= 0
            && (isSignedBy(key, entry, history) || isExecutedEntry(entry, history)),
        "the entry of %s is not signed by a current admin key",
        Ids.formatGatewayId(content.gatewayId()));
  }

  /** Every failure gives false, so a caller without the signature learns nothing. */
  private boolean isExecutedEntry(Entry entry, EpochHistory history) {
    EntryContent content = entry.content();
    ResultReader.Result result = chain.getResults().findCommittedResult(content.getKey());
    if (result == null || !result.getContent().equals(content)) {
      return false;
    }
    BlockResults block = result.block();
    Entry executed =
        block.getBatch(result.leafIndex()).getEntry(block.getBatchIndex(result.leafIndex()));
    // After a recovery the log can hold a signature for another epoch, or a replay's zero bytes.
    boolean isSigned = !executed.signature().equals(Signature.of(new byte[Signature.LENGTH]));
    return (isSigned && executed.equals(entry))
        || IntStream.rangeClosed(0, history.getEpoch())
            .mapToObj(epoch -> history.getCommittee(epoch).getAdminKeys())
            .filter(keys -> Ids.getGatewayBank(content.gatewayId()) < keys.size())
            .map(keys -> keys.get(Ids.getGatewayBank(content.gatewayId())))
            .distinct()
            .anyMatch(
                key ->
                    isSignedBy(key, entry, history)
                        && (!isSigned || isSignedBy(key, executed, history)));
  }

  private static boolean isSignedBy(PublicKey key, Entry entry, EpochHistory history) {
    return history
        .getVerifier()
        .signatureVerifier()
        .verify(
            key,
            Entry.createSignedBytes(history.getChainId(), entry.epoch(), entry.content()),
            entry.signature());
  }

  private void submitEntries(Batch batch) {
    if (!views.isWritable(host.getStatus())) {
      throw Status.FAILED_PRECONDITION
          .withDescription("the replica is " + host.getStatus().state() + " and accepts no writes")
          .asRuntimeException();
    }
    for (int index = 0; index < batch.getEntryCount(); index++) {
      InvalidDataException.require(
          batch.getEntryEpoch(index) == batch.getEpoch(),
          "the entry is signed for epoch %d, but the current epoch is %d",
          batch.getEntryEpoch(index),
          batch.getEpoch());
    }
    host.getGatewayKeys().checkSignatures(batch);
    // The caller polls until it has a receipt, so a refusal needs no answer of its own.
    chain.runOnCore(replica -> quota.submitEntries(replica, batch)).join();
  }
}

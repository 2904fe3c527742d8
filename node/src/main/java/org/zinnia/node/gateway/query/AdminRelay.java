package org.zinnia.node.gateway.query;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Takes entries that an admin key signed offline. An entry's signature stands in for an access
 * token: it lets its holder submit that entry and read its receipt. Runs on query threads.
 */
record AdminRelay(ReplicaHost host, ReplicaViews views, ChainAccess chain) {
  /** Returns the receipts of the committed entries, and submits the others. */
  Wire.SubmitGovernanceResponse relayEntries(Wire.AdminEntries request) {
    InvalidDataException.require(
        request.getEntriesCount() <= Limits.MAXIMUM_ADMIN_ENTRY_COUNT,
        "%d admin entries, expected at most %d",
        request.getEntriesCount(),
        Limits.MAXIMUM_ADMIN_ENTRY_COUNT);
    ChainHead head = views.getReadableHead();

    Wire.SubmitGovernanceResponse.Builder response = Wire.SubmitGovernanceResponse.newBuilder();
    List<Entry> pending = new ArrayList<>();
    for (Entry entry :
        request.getEntriesList().stream()
            .map(bytes -> WireCodec.decodeValue(bytes, Entry::read))
            .toList()) {
      EntryContent content = entry.content();
      authenticateEntry(entry, head.history().getVerifier());
      Receipt receipt = chain.findReceipt(head, content.gatewayId(), content.sequence());
      if (receipt != null && receipt.content().equals(content)) {
        response.addReceipts(WireCodec.encodeValue(receipt));
      } else {
        InvalidDataException.require(
            receipt == null, "another entry has used sequence number %d", content.sequence());
        pending.add(entry);
      }
    }
    if (!pending.isEmpty()) {
      submitEntries(Batch.of(head.history().getEpoch(), 0, pending));
    }
    return response.build();
  }

  /**
   * An executed rotation has invalidated its own signature, and its receipt holds only the public
   * key.
   */
  private void authenticateEntry(Entry entry, CertificateVerifier verifier) {
    EntryContent content = entry.content();
    PublicKey key =
        Ids.getGatewayIndex(content.gatewayId()) == 0
            ? host.getGatewayKeys().getKey(content.gatewayId())
            : null;
    InvalidDataException.require(
        key != null
            && content.sequence() >= 0
            && (content.operation().equals(new Operation.RotateAdminKey(key))
                || verifier
                    .signatureVerifier()
                    .verify(
                        key,
                        Entry.createSignedBytes(verifier.chainId(), entry.epoch(), content),
                        entry.signature())),
        "the entry of %s is not signed by a current admin key",
        Ids.formatGatewayId(content.gatewayId()));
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
    host.callReplica(replica -> Admission.admitEntries(replica, batch)).join();
  }
}

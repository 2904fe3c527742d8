package org.zinnia.protocol.document;

import java.time.Instant;
import java.util.List;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.RegistryProof;

/**
 * Shows that no entry has used a gateway's sequence number up to the block of {@code header}, whose
 * state root {@code checkpoint} confirms.
 */
public record UnusedSequenceDocument(
    Digest chainId,
    int gatewayId,
    long sequence,
    BlockHeader header,
    Certificate checkpoint,
    RegistryProof registry,
    List<EpochRecord> epochRecords)
    implements Document {

  /** What the document proves about the number. */
  public enum Status {
    /** The gateway is revoked, so no transfer can ever be applied under it. */
    UNUSABLE,
    /** An entry can use it after the checkpoint, or may have done so. */
    STILL_USABLE,
    /** Nothing: the checkpoint is of a closed epoch, whose keys can confirm any state. */
    UNCONFIRMED
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    return createVerdict(anchor, anchor).findings();
  }

  @Override
  public Verdict createVerdict(EpochHistory anchor, EpochHistory known) {
    EpochHistory history = known.mergeRecords(epochRecords);
    InvalidDataException.require(sequence >= 0, "sequence=%d is negative", sequence);
    BlockProof proof = new BlockProof(header, null, checkpoint);
    InvalidDataException.require(proof.isFinal(), "the certificate is not a CONFIRM");
    history.verifyBlockProof(proof);
    RegistryProof.Gateway gateway =
        registry.verifyGateway(checkpoint.statement().dataDigest(), gatewayId, history);
    if (gateway == null) {
      throw new InvalidDataException(
          "gateway " + Ids.formatGatewayId(gatewayId) + " is not registered");
    }
    InvalidDataException.require(
        !gateway.hasUsedSequence(sequence), "sequence number %d is used", sequence);
    Status status =
        header.epoch() < history.getEpoch()
            ? Status.UNCONFIRMED
            : gateway.isRevoked() ? Status.UNUSABLE : Status.STILL_USABLE;
    List<String> findings =
        List.of(
            "%s number %d of gateway %s is unused at height %d, dated %s."
                .formatted(
                    status == Status.UNCONFIRMED
                        ? "Unconfirmed: the file states that sequence"
                        : "Sequence",
                    sequence,
                    Ids.formatGatewayId(gatewayId),
                    header.height(),
                    Instant.ofEpochMilli(header.timestampMillis())),
            describeStatus(status),
            Findings.describeCertificate(checkpoint, history, anchor),
            Findings.describeTrust(history, anchor));
    return new Verdict(findings, null, null, Attribution.EMPTY, status);
  }

  private String describeStatus(Status status) {
    return switch (status) {
      case UNUSABLE ->
          "The gateway is revoked, so no transfer can ever be applied under that number.";
      case STILL_USABLE ->
          "The number can still be used, also by a transfer whose deadline has passed. This is no proof of non-payment; cancel the number, or revoke the gateway.";
      case UNCONFIRMED ->
          "Epoch %d is closed, and its keys can confirm any state. Run 'zinnia transfer prove-unused' again."
              .formatted(header.epoch());
    };
  }
}

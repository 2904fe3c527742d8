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
    /**
     * Nothing: the checkpoint is of a closed epoch, whose keys can confirm any state, or a state
     * without start markers leaves open whether the registry is whole.
     */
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
        registry.verifyFragments(checkpoint.statement().dataDigest(), gatewayId, history);
    // A replay block follows the rules of its decision, so its state can lack start markers.
    if (header.hasFlag(BlockHeader.RULES_V3) && !header.hasFlag(BlockHeader.REPLAY)) {
      registry.requireProvenStart();
    }
    if (gateway == null) {
      throw new InvalidDataException(
          "gateway " + Ids.formatGatewayId(gatewayId) + " is not registered");
    }
    InvalidDataException.require(
        !gateway.hasUsedSequence(sequence), "sequence number %d is used", sequence);
    Status status =
        header.epoch() < history.getEpoch() || !registry.hasProvenStart()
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
          (registry.hasProvenStart()
                  ? "Epoch %d is closed, and its keys can confirm any state."
                      .formatted(header.epoch())
                  : "The state is of version 0.2.0 or earlier, and the file does not show that it has the bank's whole registry.")
              + " This is no proof of non-payment.";
    };
  }
}

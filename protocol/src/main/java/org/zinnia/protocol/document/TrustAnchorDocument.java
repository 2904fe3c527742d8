package org.zinnia.protocol.document;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.epoch.EpochSummary;
import org.zinnia.protocol.hash.Digest;

/**
 * A genesis with the epoch records that its reader trusts. It replaces the genesis file, so that
 * neither the keys nor the machines of a closed epoch matter to the reader.
 *
 * @param addresses those of the newest committee, which the epoch records determine
 * @param summary replaces the records in a compact anchor. Only the fingerprint or the records can
 *     confirm it; the chain id does not.
 */
public record TrustAnchorDocument(
    Digest chainId,
    List<SeatAddress> addresses,
    Genesis genesis,
    List<AdminSignature> approvals,
    @OmittedIfNull @Nullable EpochSummary summary,
    List<EpochRecord> epochRecords)
    implements Document {
  public record SeatAddress(int bank, String peerAddress, String gatewayAddress) {}

  public TrustAnchorDocument(
      Digest chainId,
      List<SeatAddress> addresses,
      Genesis genesis,
      List<AdminSignature> approvals,
      List<EpochRecord> epochRecords) {
    this(chainId, addresses, genesis, approvals, null, epochRecords);
  }

  /** The anchor is compact unless the records are few. */
  public static TrustAnchorDocument of(EpochHistory history, List<AdminSignature> approvals) {
    CarriedRecords carried = CarriedRecords.select(history, history.getEpoch());
    return new TrustAnchorDocument(
        history.getChainId(),
        listAddresses(history),
        history.getGenesis(),
        approvals,
        carried.start() == null ? null : history.getSummary(history.getEpoch()),
        carried.records());
  }

  @Override
  public @Nullable EpochStart epochStart() {
    return summary == null ? null : summary.start();
  }

  /** Reads a trust anchor, or a genesis file as the anchor of epoch 0. Checks no signature. */
  public static TrustAnchorDocument readFile(Path file) throws IOException {
    Document document =
        Documents.read(file, List.of(GenesisDocument.class, TrustAnchorDocument.class));
    return document
            instanceof GenesisDocument(var unused, Genesis genesis, List<AdminSignature> approvals)
        ? of(new EpochHistory(genesis, LibraryVerifier.INSTANCE), approvals)
        : (TrustAnchorDocument) document;
  }

  public GenesisDocument toGenesisDocument() {
    return new GenesisDocument(chainId, genesis, approvals);
  }

  /**
   * Returns the epochs of this anchor, or throws if an approval, a record or an address is wrong.
   *
   * @param fingerprint what the user expects. Without it, a summary is unconfirmed.
   */
  public EpochHistory verifyHistory(SignatureVerifier verifier, @Nullable Digest fingerprint) {
    // The quorum of an empty committee is 0, so it would accept a certificate without signatures.
    InvalidDataException.require(!genesis.members().isEmpty(), "the genesis has no members");
    toGenesisDocument().verifyApprovals(LibraryVerifier.INSTANCE);
    InvalidDataException.require(
        summary == null || epochRecords.isEmpty(), "the anchor has a summary and epoch records");
    EpochHistory root = new EpochHistory(genesis, verifier);
    EpochHistory history =
        summary == null ? root.mergeRecords(epochRecords) : root.startFromSummary(summary);
    InvalidDataException.require(
        addresses.equals(listAddresses(history)),
        "addresses differs from the seats of epoch %d",
        history.getEpoch());
    if (fingerprint == null) {
      return summary == null ? history : root.startFromUnconfirmedSummary(summary);
    }
    InvalidDataException.require(
        fingerprint.equals(computeFingerprint()),
        "its fingerprint is not the expected %s. It is of epoch %d; if that is the expected epoch, the file is altered",
        fingerprint.toHex(),
        history.getEpoch());
    return history;
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    EpochHistory own = verifyHistory(anchor.getVerifier().signatureVerifier(), null);
    EpochHistory history = mergeEpochs(anchor);
    InvalidDataException.require(
        summary == null || summary.equals(history.getSummary(own.getEpoch())),
        "the summary of epoch %d differs from the epoch records",
        own.getEpoch());
    List<String> findings = new ArrayList<>(toGenesisDocument().verify(anchor));
    findings.add(
        "It is a trust anchor of epoch %d, with the fingerprint %s."
            .formatted(own.getEpoch(), computeFingerprint().toHex()));
    findings.add(Findings.describeTrust(history, anchor));
    return findings;
  }

  /**
   * Returns a hash of the chain id, and of the decision blocks or the summary. It is the same for
   * every honest exporter in one epoch, although their files can differ.
   */
  public Digest computeFingerprint() {
    if (summary != null) {
      return computeFingerprint(chainId, summary);
    }
    return Digest.compute(
        new ByteWriter()
            .write(chainId)
            .writeList(
                epochRecords.stream()
                    .map(record -> record.blockProof().header().computeId().hash())
                    .toList())
            .toBytes());
  }

  static Digest computeFingerprint(Digest chainId, EpochSummary summary) {
    return Digest.compute(Domain.EPOCH_SUMMARY.createWriter().write(chainId).write(summary));
  }

  private static List<SeatAddress> listAddresses(EpochHistory history) {
    return history.getCommittee().getSeats().entrySet().stream()
        .map(
            seat ->
                new SeatAddress(
                    seat.getKey(), seat.getValue().peerAddress(), seat.getValue().gatewayAddress()))
        .toList();
  }
}

package org.zinnia.history.audit;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Timeline;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * The first frame of a bundle, as JSON.
 *
 * @param incident the epoch that the change closed
 * @param commitCertificates one for each displaced branch, also if the epoch record lacks it
 * @param missingCertificates presented COMMIT or CONFIRM certificates whose branches the exporter
 *     lacked
 * @param ancestors the history tree below the first surviving block
 * @param endProof commits the last surviving block, and with it the ones before
 * @param endPath the path of that block in the history of the winner of its own epoch, if that
 *     epoch is closed. Unlike a certificate, it stays a proof when further epochs close.
 * @param anchors the surviving blocks below the first one that the choice of history depends on
 * @param headers the reported blocks that were displaced without a commit certificate
 * @param checkpoint certifies the state chunks; null if there are none and the genesis state
 *     applies
 */
public record BundleManifest(
    Digest chainId,
    int incident,
    Timeline timeline,
    IncidentSummary summary,
    List<Proof> proofs,
    List<EpochRecord> epochRecords,
    List<Certificate> commitCertificates,
    @OmittedIfNull @Nullable List<Certificate> missingCertificates,
    MerkleFrontier ancestors,
    BlockProof endProof,
    @OmittedIfNull @Nullable List<Digest> endPath,
    List<Anchor> anchors,
    List<BlockHeader> headers,
    @Nullable Certificate checkpoint) {

  /** A header, and its path in the history of the last surviving block. */
  public record Anchor(BlockHeader header, List<Digest> historyPath) {}

  /** Reads the first frame of a bundle, without verifying it. */
  public static BundleManifest readFile(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return readFrame(new BundleFile.Reader(input));
    }
  }

  static BundleManifest readFrame(BundleFile.Reader reader) throws IOException {
    byte[] json = reader.pollFrame(BundleFile.FrameType.MANIFEST);
    if (json == null) {
      throw new InvalidDataException("the bundle has no manifest");
    }
    return RecordMapper.fromJson(Documents.parseJson(json), BundleManifest.class);
  }

  BundleManifest withSummary(IncidentSummary recomputed) {
    return new BundleManifest(
        chainId,
        incident,
        timeline,
        recomputed,
        proofs,
        epochRecords,
        commitCertificates,
        missingCertificates,
        ancestors,
        endProof,
        endPath,
        anchors,
        headers,
        checkpoint);
  }

  byte[] format() {
    return RecordMapper.toJson(this).toString().getBytes(StandardCharsets.UTF_8);
  }
}

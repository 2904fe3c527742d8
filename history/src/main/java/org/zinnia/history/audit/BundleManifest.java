package org.zinnia.history.audit;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Timeline;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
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
 * @param ancestors the history tree below the first surviving block
 * @param endProof commits the last surviving block, and with it the ones before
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
    MerkleFrontier ancestors,
    BlockProof endProof,
    List<Anchor> anchors,
    List<BlockHeader> headers,
    @Nullable Certificate checkpoint) {

  /** A header, and its path in the history of the last surviving block. */
  public record Anchor(BlockHeader header, List<Digest> historyPath) {}

  static BundleManifest parse(byte[] json) {
    return RecordMapper.fromJson(Documents.parseJson(json), BundleManifest.class);
  }

  byte[] format() {
    return RecordMapper.toJson(this).toString().getBytes(StandardCharsets.UTF_8);
  }
}

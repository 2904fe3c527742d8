package org.zinnia.protocol.document;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/** Proofs of misbehavior, with the list of the replicas that they name. */
public record EvidenceDocument(
    Digest chainId,
    List<Culprit> culprits,
    List<Proof> proofs,
    @OmittedIfNull @Nullable EpochStart epochStart,
    List<EpochRecord> epochRecords)
    implements Document {
  public EvidenceDocument(
      Digest chainId, List<Culprit> culprits, List<Proof> proofs, List<EpochRecord> epochRecords) {
    this(chainId, culprits, proofs, null, epochRecords);
  }

  /** Includes only the epoch records that are needed to attribute the keys to banks. */
  public static EvidenceDocument of(List<Proof> proofs, EpochHistory history) {
    List<Culprit> culprits = Culprit.listAll(proofs, history);
    int recordCount =
        culprits.stream()
            .mapToInt(culprit -> Objects.requireNonNull(history.findSeatEpoch(culprit.key())))
            .max()
            .orElse(0);
    if (recordCount > CarriedRecords.MAXIMUM_COUNT) {
      // A trust anchor of the offense's epoch then needs no records file.
      int offenseEpoch = proofs.stream().mapToInt(proof -> proof.first().epoch()).max().orElse(0);
      recordCount = Math.clamp(offenseEpoch, recordCount, history.getEpoch());
    }
    CarriedRecords carried = CarriedRecords.select(history, recordCount);
    return new EvidenceDocument(
        history.getChainId(), culprits, proofs, carried.start(), carried.records());
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    return createVerdict(anchor, anchor).findings();
  }

  @Override
  public Verdict createVerdict(EpochHistory anchor, EpochHistory known) {
    EpochHistory history = mergeEpochs(known);
    proofs.forEach(proof -> proof.verify(history.getVerifier()));
    Culprit.verifyList(culprits, proofs, history.getPrefix(getLastEpoch()));
    Attribution attribution = Attribution.of(Culprit.listAll(proofs, history), history, anchor);
    List<String> findings = new ArrayList<>(Findings.describeProofs(proofs, attribution));
    Findings.describeFingerprint(anchor).ifPresent(findings::add);
    return new Verdict(findings, null, null, attribution);
  }
}

package org.zinnia.protocol.document;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** A reversal proof with its culprits and the epoch records that it depends on. */
public record ReversalDocument(
    Digest chainId,
    List<Culprit> culprits,
    ReversalProof reversal,
    @OmittedIfNull @Nullable EpochStart epochStart,
    List<EpochRecord> epochRecords)
    implements Document {
  public ReversalDocument(
      Digest chainId,
      List<Culprit> culprits,
      ReversalProof reversal,
      List<EpochRecord> epochRecords) {
    this(chainId, culprits, reversal, null, epochRecords);
  }

  public static ReversalDocument of(ReversalProof reversal, EpochHistory history) {
    int firstEpoch = Math.min(reversal.displacedReceipt().getEpoch(), history.getEpoch());
    CarriedRecords carried = CarriedRecords.select(history, firstEpoch, history.getEpoch());
    return new ReversalDocument(
        history.getChainId(),
        Culprit.listAll(reversal.proofs(), history),
        reversal,
        carried.start(),
        carried.records());
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    return createVerdict(anchor, anchor).findings();
  }

  @Override
  public Verdict createVerdict(EpochHistory anchor, EpochHistory known) {
    EpochHistory history = mergeEpochs(known);
    reversal.verify(history);
    Culprit.verifyList(culprits, reversal.proofs(), history.getPrefix(getLastEpoch()));
    Receipt displaced = reversal.displacedReceipt();
    int epoch = displaced.getEpoch();
    List<String> findings = new ArrayList<>();
    findings.add(Findings.describeEntry(displaced));
    findings.add(Findings.describeCertificate(displaced, history, anchor));
    findings.add(
        "That block is not in the history that the recovery of epoch %d kept.".formatted(epoch));
    Receipt current = reversal.current();
    BlockVerdict finality =
        current == null ? null : history.classifyBlockProof(current.blockProof());
    boolean isSameUse = current != null && ReversalProof.isSameUse(displaced, current, history);
    boolean isConfirmed = isSameUse && finality != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
    if (current == null) {
      findings.add("The file holds no receipt for this entry from the surviving history.");
    } else if (!isSameUse) {
      findings.add(
          "The file does not show what became of the entry. Its current receipt can be of another payment, because the id can be used again after the retention. It states: "
              + Findings.describeEntry(current));
    } else {
      findings.add(
          isConfirmed
              ? "The entry is %s. In the surviving history: %s"
                  .formatted(reversal.getDisposition(), Findings.describeEntry(current))
              : "Unconfirmed: the file's current receipt would make the entry %s. It states: %s"
                  .formatted(reversal.getDisposition(), Findings.describeEntry(current)));
      findings.add(Findings.describeFinality(current, history));
    }
    List<Proof> causes = ReversalProof.selectCauses(reversal.proofs(), history, epoch);
    Attribution attribution =
        Attribution.of(Culprit.listSeated(causes, history, epoch), history, anchor);
    findings.addAll(Findings.describeProofs(causes, attribution));
    if (causes.size() < reversal.proofs().size()) {
      findings.add(
          "The file has %d further proofs of other incidents, which are not the cause of this reversal."
              .formatted(reversal.proofs().size() - causes.size()));
    }
    findings.add(Findings.describeTrust(history, anchor));
    return new Verdict(
        findings, finality, isConfirmed ? reversal.getDisposition() : null, attribution);
  }
}

package org.zinnia.protocol.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;

/** A receipt that carries or names the epoch records up to its epoch, and one that closes it. */
public record ReceiptDocument(
    Digest chainId,
    Receipt receipt,
    @OmittedIfNull @Nullable EpochStart epochStart,
    List<EpochRecord> epochRecords)
    implements Document {
  public ReceiptDocument(Digest chainId, Receipt receipt, List<EpochRecord> epochRecords) {
    this(chainId, receipt, null, epochRecords);
  }

  public static ReceiptDocument of(Receipt receipt, EpochHistory history) {
    CarriedRecords carried =
        CarriedRecords.select(history, Math.min(receipt.getEpoch() + 1, history.getEpoch()));
    return new ReceiptDocument(history.getChainId(), receipt, carried.start(), carried.records());
  }

  /** Returns the receipt of a receipt file, the displaced one of a reversal proof, or else null. */
  public static @Nullable Receipt findSavedReceipt(Document document) {
    return switch (document) {
      case ReceiptDocument stored -> stored.receipt();
      case ReversalDocument stored -> stored.reversal().displacedReceipt();
      default -> null;
    };
  }

  @Override
  public List<String> verify(EpochHistory anchor) {
    return createVerdict(anchor, anchor).findings();
  }

  @Override
  public Verdict createVerdict(EpochHistory anchor, EpochHistory known) {
    EpochHistory history = mergeEpochs(known);
    BlockVerdict finality = receipt.verify(history);
    List<String> findings =
        List.of(
            Findings.describeEntry(receipt),
            Findings.describeCircumstances(receipt, history.getGenesis()),
            Findings.describeCertificate(receipt, history, anchor),
            Findings.describeFinality(receipt, history),
            Findings.describeTrust(history, anchor));
    return new Verdict(findings, finality, null, Attribution.EMPTY);
  }
}

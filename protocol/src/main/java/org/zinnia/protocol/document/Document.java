package org.zinnia.protocol.document;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.EpochStart;
import org.zinnia.protocol.hash.Digest;

/**
 * A record that is stored as one JSON file. Its {@code type} field is its class name in snake case,
 * without the suffix "Document".
 */
public interface Document {
  /** Returns the chain that the document claims to belong to, or null if it names none. */
  @Nullable Digest chainId();

  /**
   * Returns what the document proves, one sentence for each element, or throws {@link
   * InvalidDataException}. Call it through {@link Documents#verify}, which checks the chain id.
   *
   * @param anchor the trusted epochs, or only the genesis
   */
  List<String> verify(EpochHistory anchor);

  /** Names the records before {@link #epochRecords}, or is null if those begin with epoch 0. */
  default @Nullable EpochStart epochStart() {
    return null;
  }

  default List<EpochRecord> epochRecords() {
    return List.of();
  }

  /** Returns the newest epoch that the document's records give, whether carried or named. */
  default int getLastEpoch() {
    EpochStart start = epochStart();
    return (start == null ? 0 : start.epoch()) + epochRecords().size();
  }

  /** Returns {@code known} with the document's epochs, or throws if they contradict each other. */
  default EpochHistory mergeEpochs(EpochHistory known) {
    return known.mergeRecords(epochStart(), epochRecords());
  }

  /** {@code known} extends {@code anchor} by the epoch records of other documents. */
  default Verdict createVerdict(EpochHistory anchor, EpochHistory known) {
    return new Verdict(verify(anchor), null, null, Attribution.EMPTY);
  }
}

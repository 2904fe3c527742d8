package org.zinnia.ledger.replay;

import java.util.List;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.UnsignedBatchBuilder;

/** Collects the entries of one replay block into full batches. */
public interface ReplayBatchBuilder {
  void addEntry(Batch source, int index);

  /** Call this once. */
  List<Batch> buildBatches();

  /** Returns a builder whose entries have {@code epoch} and no signature. */
  static ReplayBatchBuilder createUnsigned(int epoch, boolean isLegacy) {
    UnsignedBatchBuilder builder =
        new UnsignedBatchBuilder(
            epoch, Batch.REPLAY_ORIGIN, LedgerLimits.MAXIMUM_REPLAY_BLOCK_ENTRIES, isLegacy);
    return new ReplayBatchBuilder() {
      @Override
      public void addEntry(Batch source, int index) {
        builder.addContent(source, index);
      }

      @Override
      public List<Batch> buildBatches() {
        return builder.buildBatches();
      }
    };
  }
}

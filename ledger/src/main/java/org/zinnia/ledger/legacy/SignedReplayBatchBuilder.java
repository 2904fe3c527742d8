package org.zinnia.ledger.legacy;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.ledger.replay.ReplayBatchBuilder;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;

/** Under the original rules, a replayed entry keeps its epoch and its signature. */
final class SignedReplayBatchBuilder implements ReplayBatchBuilder {
  private final int epoch;
  private final List<Batch> batches = new ArrayList<>();
  private final ByteWriter openBatch = new ByteWriter();

  SignedReplayBatchBuilder(int epoch) {
    this.epoch = epoch;
  }

  @Override
  public void addEntry(Batch source, int index) {
    openBatch.write(source.getEntry(index));
    if (openBatch.getLength() == Batch.MAXIMUM_ENTRY_COUNT * Entry.LENGTH) {
      closeBatch();
    }
  }

  @Override
  public List<Batch> buildBatches() {
    closeBatch();
    return batches;
  }

  private void closeBatch() {
    if (openBatch.getLength() > 0) {
      batches.add(Batch.decodeLegacyEntries(epoch, Batch.REPLAY_ORIGIN, openBatch.toBytes()));
      openBatch.clear();
    }
  }
}

package org.zinnia.storage.payment;

import java.io.IOException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.entry.Batch;

/** Answers lookups without a lock, each from one view of the index. */
record FilePaymentIndex(RunFiles files, IndexState state, Runnable onChange)
    implements PaymentIndex {
  private record Answer(IndexState.View view, long coveredHeight, KeyQuery query) {}

  @Override
  public StoreRead<LogPosition> findPayment(
      PaymentKey key, long minimumHeight, long maximumHeight) {
    return findPayments(List.of(key), minimumHeight, maximumHeight).getFirst();
  }

  /** Each run is opened once, and the cache misses in its filter overlap. */
  @Override
  public List<StoreRead<LogPosition>> findPayments(
      List<PaymentKey> paymentKeys, long minimumHeight, long maximumHeight) {
    KeyList keys = new KeyList(paymentKeys.size());
    for (PaymentKey key : paymentKeys) {
      keys.addKey(KeyList.createNamespace(key.bank(), key.kind()), key.high(), key.low(), 0);
    }
    try {
      Answer answer = findKeys(keys, minimumHeight, maximumHeight);
      return Arrays.stream(answer.query.positions)
          .mapToObj(position -> createRead(answer.view, position, minimumHeight))
          .toList();
    } catch (IOException exception) {
      return Collections.nCopies(paymentKeys.size(), describeFailure(exception));
    }
  }

  @Override
  public StoreRead<BatchLookup> lookUpBatch(Batch batch, long minimumHeight, long maximumHeight) {
    if (!hasHeight(state.getView(), minimumHeight)) {
      return describeGap(state.getView());
    }
    int entryCount = batch.getEntryCount();
    // A key's position is its index in the heights of the ids, followed by those of the references.
    KeyList keys = new KeyList(2 * entryCount);
    for (int index = 0; index < entryCount; index++) {
      if (!batch.hasSequence(index)) {
        keys.addId(batch, index, index);
        if (batch.hasReference(index)) {
          keys.addReference(batch, index, entryCount + index);
        }
      }
    }
    try {
      Answer answer = findKeys(keys, minimumHeight, maximumHeight);
      return hasHeight(answer.view, minimumHeight)
          ? new StoreRead.Present<>(createLookup(answer, entryCount, minimumHeight))
          : describeGap(answer.view);
    } catch (IOException exception) {
      return describeFailure(exception);
    }
  }

  @Override
  public boolean isCurrent(BatchLookup lookup) {
    List<Long> keptHeights = state.getView().keptHeights();
    for (long generation = lookup.generation(); generation < keptHeights.size(); generation++) {
      if (keptHeights.get((int) generation) < lookup.coveredHeight()) {
        return false;
      }
    }
    return lookup.generation() <= keptHeights.size();
  }

  @Override
  public Status getStatus() {
    return state.getView().status();
  }

  @Override
  public void setCheckpointHeight(long height) {
    state.setCheckpointHeight(height);
    onChange.run();
  }

  @Override
  public void forgetPayments(long finalForgottenHeight) {
    state.forgetPayments(finalForgottenHeight);
    onChange.run();
  }

  /** Searches the parts that reach the tip without a gap, the newest first. */
  private Answer findKeys(KeyList keys, long minimumHeight, long maximumHeight) throws IOException {
    while (true) {
      IndexState.View view = state.getView();
      long coveredHeight = Math.min(maximumHeight, view.coverage().tipHeight());
      long lowestHeight = Math.max(minimumHeight, view.status().lowestHeight());
      KeyQuery query = new KeyQuery(keys, files.getHasher());
      Part currentPart = null;
      try {
        for (Part part : view.coverage().parts().reversed()) {
          long lastHeight = Math.min(coveredHeight, part.range().getLastHeight());
          if (lastHeight >= Math.max(lowestHeight, part.range().firstHeight())) {
            currentPart = part;
            part.source().findKeys(query, lastHeight);
          }
        }
        // A saved table is recycled without waiting for its readers, who start again.
        if (!hasRecycledTable(view)) {
          return new Answer(view, coveredHeight, query);
        }
      } catch (CorruptRunException exception) {
        Run run = getRun(currentPart, exception);
        if (state.removeRun(run)) {
          files.reportDamage(exception);
          onChange.run();
          throw exception;
        }
      } catch (IllegalStateException exception) {
        // A retired run is freed without waiting for its readers, who start again.
        if (!getRun(currentPart, exception).isClosed()) {
          throw exception;
        }
      }
    }
  }

  private static boolean hasRecycledTable(IndexState.View view) {
    for (Part part : view.coverage().parts()) {
      if (part.source() instanceof MemoryTable.Snapshot snapshot && snapshot.isRecycled()) {
        return true;
      }
    }
    return false;
  }

  private static Run getRun(@Nullable Part part, Exception failure) {
    if (part != null && part.source() instanceof Run run) {
      return run;
    }
    throw new IllegalStateException("a lookup has failed outside a run", failure);
  }

  private static BatchLookup createLookup(Answer answer, int entryCount, long minimumHeight) {
    long[] idHeights = new long[entryCount];
    Arrays.fill(idHeights, BatchLookup.ABSENT);
    long[] referenceHeights = idHeights.clone();
    long[] positions = answer.query.positions;
    for (int keyIndex = 0; keyIndex < positions.length; keyIndex++) {
      if (positions[keyIndex] != KeyQuery.ABSENT) {
        int index = (int) answer.query.keys.getPosition(keyIndex);
        (index < entryCount ? idHeights : referenceHeights)[index % entryCount] =
            getHeight(positions[keyIndex], minimumHeight);
      }
    }
    return new BatchLookup(
        minimumHeight,
        answer.coveredHeight,
        answer.view.getGeneration(),
        idHeights,
        referenceHeights);
  }

  private static StoreRead<LogPosition> createRead(
      IndexState.View view, long position, long minimumHeight) {
    long height = getHeight(position, minimumHeight);
    if (height != BatchLookup.ABSENT) {
      return new StoreRead.Present<>(new LogPosition(height, (int) (position & KeyList.LEAF_MASK)));
    }
    return hasHeight(view, minimumHeight) ? new StoreRead.Absent<>() : describeGap(view);
  }

  private static long getHeight(long position, long minimumHeight) {
    long height = position >> KeyList.LEAF_BITS;
    return position == KeyQuery.ABSENT || height < minimumHeight ? BatchLookup.ABSENT : height;
  }

  /** The genesis block has no entries, so an index from height 1 has every height. */
  private static boolean hasHeight(IndexState.View view, long minimumHeight) {
    return view.status().lowestHeight() <= Math.max(minimumHeight, 1);
  }

  private static <T> StoreRead<T> describeGap(IndexState.View view) {
    return new StoreRead.Unavailable<>(
        StoreRead.Cause.NOT_BACKFILLED,
        "the payment index starts at height " + view.status().lowestHeight());
  }

  private static <T> StoreRead<T> describeFailure(IOException exception) {
    return new StoreRead.Unavailable<>(
        StoreRead.Cause.DAMAGED, "cannot read the payment index: " + exception.getMessage());
  }
}

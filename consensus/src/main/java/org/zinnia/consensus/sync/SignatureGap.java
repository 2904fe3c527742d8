package org.zinnia.consensus.sync;

import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;

/** The stored height from which blocks may be content-only, until a backfill has found none. */
public final class SignatureGap {
  private static final int FORMAT_VERSION = 1;
  private static final StoredDocument<Long> DOCUMENT =
      new StoredDocument<>("signature-gap", ByteReader::readLong, ByteWriter::writeLong)
          .withVersion(FORMAT_VERSION);
  private static final long CLOSED = Long.MAX_VALUE;

  private final ChainStore store;
  private final Set<BlockId> lateTips = BoundedMap.createSet(LateCertificates.MAXIMUM_COUNT);
  private long lowestHeight;
  private long changeCount;

  public SignatureGap(ChainStore store) {
    this.store = store;
    Long stored = DOCUMENT.loadValue(store);
    lowestHeight = stored == null ? CLOSED : stored;
  }

  public boolean isOpen() {
    return lowestHeight != CLOSED;
  }

  /** Returns the lowest height that may lack signatures, or null. */
  public @Nullable Long findLowestHeight() {
    return isOpen() ? lowestHeight : null;
  }

  /** Call this before storing a content-only block, so that a crash cannot hide that block. */
  public void addHeight(long height) {
    changeCount++;
    if (height < lowestHeight) {
      saveHeight(height);
    }
  }

  /** Adds a branch that no epoch record has. The host stores its certificate only later. */
  public void addLateBranch(BlockId tip, long forkHeight) {
    lateTips.add(tip);
    addHeight(forkHeight + 1);
  }

  Stream<BlockId> streamLateTips() {
    return Stream.concat(LateCertificates.listTips(store).stream(), lateTips.stream()).distinct();
  }

  long getLowestHeight() {
    return lowestHeight;
  }

  long getChangeCount() {
    return changeCount;
  }

  void close() {
    lateTips.clear();
    saveHeight(CLOSED);
  }

  private void saveHeight(long height) {
    lowestHeight = height;
    DOCUMENT.saveValue(store, height);
  }
}

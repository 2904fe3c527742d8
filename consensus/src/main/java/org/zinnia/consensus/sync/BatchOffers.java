package org.zinnia.consensus.sync;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.zinnia.consensus.message.BatchReference;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.Digest;

/**
 * The batches of the recently committed blocks. A request for the other branch of a fork offers
 * those of about the same time, and the holder leaves out the entries that both branches have.
 */
final class BatchOffers {
  /** Both sides of a fork usually order a batch within this time of each other. */
  private static final long MARGIN_MILLIS = 1_500;

  /** About 8 MB, or 20 minutes of blocks with 31 batches. */
  private static final int MAXIMUM_WEIGHT = 1 << 20;

  /** A block takes as much memory as this many fingerprints. */
  private static final int BLOCK_WEIGHT = 16;

  /** After a failure, so many further blocks are requested without an offer. */
  private static final int SUSPENDED_BLOCK_COUNT = 64;

  record Location(BlockId blockId, int batchIndex) {}

  /** The fingerprints that one request has, and the location of each. */
  record Offer(List<Long> fingerprints, List<Location> locations) {
    static final Offer EMPTY = new Offer(List.of(), List.of());
  }

  @SuppressWarnings("ArrayRecordComponent")
  private record OwnBlock(long timeMillis, BlockId id, long[] fingerprints) {}

  private final NavigableSet<OwnBlock> blocks =
      new TreeSet<>(
          Comparator.comparingLong(OwnBlock::timeMillis)
              .thenComparingLong(block -> block.id.height()));

  private int weight;
  private long suspendedHeight;
  private long fetchedEntryCount;
  private long sharedEntryCount;

  /** A collision only makes one response fail its check. */
  static long getFingerprint(Digest batchDigest) {
    return batchDigest.word0();
  }

  void addCommittedBlock(BlockId id, FullBlock block) {
    List<Digest> digests = block.block().getEntryPayload().batchDigests();
    if (digests.isEmpty() || block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      return;
    }
    long[] fingerprints = digests.stream().mapToLong(BatchOffers::getFingerprint).toArray();
    if (blocks.add(new OwnBlock(block.getHeader().timestampMillis(), id, fingerprints))) {
      weight += BLOCK_WEIGHT + fingerprints.length;
    }
    while (weight > MAXIMUM_WEIGHT) {
      weight -= BLOCK_WEIGHT + blocks.removeFirst().fingerprints.length;
    }
  }

  void beginEpochChange() {
    suspendedHeight = 0;
    fetchedEntryCount = 0;
    sharedEntryCount = 0;
  }

  /** Returns the offer of a request for the blocks from {@code first} to {@code last}. */
  Offer createOffer(BlockHeader first, BlockHeader last) {
    if (first.height() <= suspendedHeight) {
      return Offer.EMPTY;
    }
    long startMillis = first.timestampMillis() - MARGIN_MILLIS;
    List<Long> fingerprints = new ArrayList<>();
    List<Location> locations = new ArrayList<>();
    for (OwnBlock block :
        blocks.tailSet(new OwnBlock(startMillis, new BlockId(0, Digest.ZERO), new long[0]), true)) {
      int count =
          Math.min(block.fingerprints.length, BatchReference.MAXIMUM_COUNT - locations.size());
      if (count == 0 || block.timeMillis - MARGIN_MILLIS > last.timestampMillis()) {
        break;
      }
      for (int index = 0; index < count; index++) {
        fingerprints.add(block.fingerprints[index]);
        locations.add(new Location(block.id, index));
      }
    }
    return new Offer(fingerprints, locations);
  }

  /** Returns how many entries take about as many bytes as {@code rowCount} rows, at most twice. */
  int scaleEntryCount(int rowCount) {
    double sharedFraction = (double) sharedEntryCount / Math.max(1, fetchedEntryCount);
    return (int) (rowCount / Math.max(0.5, 1 - sharedFraction));
  }

  /** Takes note of a verified block. */
  void recordBlock(int entryCount, int rowCount) {
    fetchedEntryCount += entryCount;
    sharedEntryCount += entryCount - rowCount;
  }

  /** Takes note that the references of a response up to {@code height} were of no use. */
  void recordFailure(long height) {
    suspendedHeight = Math.max(suspendedHeight, height + SUSPENDED_BLOCK_COUNT);
  }
}

package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.client.feed.EventStream;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.feed.ReversalProgress;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;

/** A recovery has displaced the blocks above height 2, and its decision does not list them. */
class ReversalProgressTest {
  private static final int WINNER_HEIGHT = 2;
  private static final int TIP_HEIGHT = FeedVerifier.MAXIMUM_UNLISTED_SEGMENT_COUNT + 10;

  private final MockFeedTransport replicas = new MockFeedTransport();
  private final ReversalProgress progress = new ReversalProgress();

  /** Each has the block's own certificate. The index is the height minus 1. */
  private final List<BlockProof> directProofs = new ArrayList<>();

  /** Each has the certificate at {@link #TIP_HEIGHT}. The index is the height minus 1. */
  private final List<BlockProof> tipProofs = new ArrayList<>();

  @BeforeEach
  void displaceBranch() {
    for (int height = 1; height <= TIP_HEIGHT; height++) {
      replicas.addTransfers(1);
      directProofs.add(replicas.chain.findReceipt(height - 1).blockProof());
    }
    BlockProof tip = directProofs.getLast();
    var tree = replicas.chain.buildHistory(TIP_HEIGHT);
    for (int height = 1; height < TIP_HEIGHT; height++) {
      var descendant = new BlockProof.Descendant(tip.header(), tree.getPath(height));
      tipProofs.add(
          new BlockProof(directProofs.get(height - 1).header(), descendant, tip.certificate()));
    }
    replicas.chain.recoverFromFork(WINNER_HEIGHT);
  }

  @Test
  void staysAtAReplicaThatAdvancesThroughAnUnlistedBranch() throws InterruptedException {
    try (EventFeed feed = openFeed(seconds -> 3 + 2 * seconds)) {
      assertThat(readBatches(feed)).allMatch(batch -> batch.replicaBank() == 2);
      assertThat(feed.isReplicaStale()).isFalse();
      assertThat(feed.getReversedBlockCount()).isEqualTo(61);
    }
  }

  @Test
  void leavesAReplicaThatRepeatsDisplacedBlocks() throws InterruptedException {
    try (EventFeed feed = openFeed(seconds -> 3 + seconds % 2)) {
      assertThat(readBatches(feed).getLast().replicaBank()).isEqualTo(3);
      assertThat(feed.getReversedBlockCount()).isEqualTo(2);
    }
  }

  @Test
  void countsASharedBlockOnceForEachTip() {
    assertThat(recordProof(directProofs.get(5))).isEqualTo(1);
    assertThat(recordProof(tipProofs.get(2))).isEqualTo(1);
    assertThat(recordProof(tipProofs.get(5))).isEqualTo(3);
    assertThat(recordProof(directProofs.get(5))).isZero();
    assertThat(recordProof(tipProofs.get(5))).isZero();
  }

  @Test
  void boundsTheNumberOfUnlistedTips() {
    long blockCount =
        IntStream.range(WINNER_HEIGHT, TIP_HEIGHT)
            .mapToLong(index -> recordProof(directProofs.get(index)))
            .sum();

    assertThat(blockCount).isEqualTo(FeedVerifier.MAXIMUM_UNLISTED_SEGMENT_COUNT);
  }

  @Test
  void rejectsABlockThatSurvivesOrIsNotCertified() {
    var uncertified =
        new BlockProof(directProofs.get(5).header(), null, directProofs.getLast().certificate());

    assertThatThrownBy(() -> recordProof(tipProofs.get(0)))
        .hasMessageContaining("the surviving block is not shown");
    assertThatThrownBy(() -> recordProof(tipProofs.get(1)))
        .hasMessageContaining("is in the history");
    assertThatThrownBy(() -> recordProof(uncertified)).isInstanceOf(InvalidDataException.class);
  }

  /** {@code computeHeight} maps the time in seconds to the height that replica 2 has passed. */
  private EventFeed openFeed(IntUnaryOperator computeHeight) {
    replicas.edits.put(
        2,
        _ ->
            createBatch(
                tipProofs.get(
                    computeHeight.applyAsInt((int) (replicas.getTimeMillis() / 1000)) - 1)));
    var tracker =
        new FeedTracker(
            Wire.EventCursor.getDefaultInstance(), replicas.getHistory(), 2, new Random(1));
    replicas.edits.put(3, batch -> batch.clearBlocks().clearCursor());
    return new EventFeed(replicas, () -> List.of(2, 3), tracker, FeedMode.FINAL);
  }

  private List<EventFeed.Batch> readBatches(EventFeed feed) throws InterruptedException {
    List<EventFeed.Batch> batches = new ArrayList<>();
    while (replicas.getTimeMillis() < 2 * EventStream.STALL_TIMEOUT_MILLIS) {
      batches.add(feed.readBatch());
    }
    return batches;
  }

  private long recordProof(BlockProof proof) {
    return progress.recordBatch(
        createBatch(proof).build(), Wire.EventCursor.getDefaultInstance(), replicas.getHistory());
  }

  private static Wire.EventBatch.Builder createBatch(BlockProof proof) {
    var batch =
        Wire.EventBatch.newBuilder().setReversals(Wire.EventBatch.Reversals.REVERSALS_REMAINING);
    batch.getViewBuilder().setEpoch(1);
    batch.getPassedBlockBuilder().setBlockProof(WireCodec.encodeValue(proof));
    return batch;
  }
}

package org.zinnia.cli.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.feed.CursorCompaction;
import org.zinnia.client.feed.FeedVerifier;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.epoch.EpochHistory;

class CursorCodecTest {
  /** The bytes that gzip keeps of two headers, 31 signatures and two paths of 28 hashes. */
  private static final int PROOF_LENGTH = 2 * 232 + 70 + 31 * 64 + 2 * 28 * 32;

  private static final PublicKey KEY = SoftwareSigningKey.generate().getPublicKey();
  private static final Member MEMBER =
      new Member("Bank", "BANKZZZZ", KEY, new ReplicaIdentity(KEY, KEY, "a:1", "a:2"));
  private static final EpochHistory HISTORY =
      new EpochHistory(
          new Genesis("test", Collections.nCopies(31, MEMBER), List.of(), List.of()),
          LibraryVerifier.INSTANCE);

  private final Random random = new Random(1);
  private final ByteString chainId = createBytes(32);

  /** An outage has lasted for eight epochs, and faulty replicas have invented segments. */
  @Test
  void keepsTheLargestCursorOf31SeatsWithinARequestLine() throws IOException {
    var state =
        Wire.FeedState.newBuilder()
            .setDelivered(createMark())
            .addAnchors(createMark())
            .addAnchors(createMark())
            .setAudit(
                Wire.FeedState.Audit.newBuilder()
                    .setTarget(createMark())
                    .setProgress(createMark()));
    for (int epoch = 0; epoch < 8; epoch++) {
      state.addClosedEpochMarks(createMark());
    }
    var cursor = createMark().getPosition().toBuilder().setFeedState(state).build();

    var compact = CursorCompaction.compactCursor(cursor, HISTORY);
    String text = CursorCodec.encodeCursor(compact, SubmissionResult.Finality.SAVED);

    assertThat("GET /v1/events?wait=saved&timeout=30&cursor=" + text + " HTTP/1.1")
        .hasSizeLessThan(32 << 10);
    assertThat(CursorCodec.decodeCursor(text, SubmissionResult.Finality.SAVED)).isEqualTo(compact);
    assertThat(compact.getBlockProof()).isEqualTo(cursor.getBlockProof());
    assertThat(compact.getFeedState().getDelivered().getPosition().getBlockProof())
        .isEqualTo(state.getDelivered().getPosition().getBlockProof());
    assertThat(compact.getFeedState().getClosedEpochMarksCount()).isEqualTo(8);
  }

  private Wire.FeedState.Mark createMark() {
    long height = random.nextInt(1 << 28);
    var position =
        Wire.EventCursor.newBuilder()
            .setChainId(chainId)
            .setHeight(height)
            .setFinalHeight(height - 1)
            .setBlockHash(createBytes(32))
            .setEventBlock(createBytes(40))
            .setBlockProof(createBytes(PROOF_LENGTH));
    for (int count = 0; count < FeedVerifier.MAXIMUM_UNLISTED_SEGMENT_COUNT; count++) {
      position.addSegmentsBuilder().setTipHash(createBytes(32)).setHeight(height);
    }
    return Wire.FeedState.Mark.newBuilder().setPosition(position).setSum(random.nextLong()).build();
  }

  private ByteString createBytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return ByteString.copyFrom(bytes);
  }
}

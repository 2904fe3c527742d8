package org.zinnia.consensus.message;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleTree;

class MessageCodecTest {

  private static final String SAMPLES =
      "org.zinnia.consensus.message.MessageSamples#createMessages";

  @Test
  void eachMessageTypeKeepsItsCode() throws IOException {
    List<Message> messages = MessageSamples.createMessages();

    assertThat(messages.stream().<Class<?>>map(Message::getClass))
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(Message.class.getPermittedSubclasses())
                .flatMap(group -> Arrays.stream(group.getPermittedSubclasses()))
                .toList());
    assertThat(messages.stream().map(message -> (int) encodeMessage(message)[1]))
        .containsExactly(
            0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 30, 12, 31, 32, 33, 14, 15, 16, 17, 18, 19, 92, 93,
            20, 21, 82, 83, 22, 23, 86, 87, 88, 89, 90, 91, 24, 84, 85, 80, 81, 25, 40, 43, 44, 41,
            42, 47, 49, 45, 46, 48, 60, 61);
  }

  @ParameterizedTest(name = "message {index}")
  @MethodSource(SAMPLES)
  void decodesItsOwnEncodingWithoutKeepingTheFrame(Message message) {
    byte[] frame = encodeMessage(message);
    Message decoded = decodeMessage(frame);
    Arrays.fill(frame, (byte) 0);

    assertThat(decoded)
        .usingRecursiveComparison()
        .withEqualsForType(
            (Batch first, Batch second) -> Arrays.equals(first.encode(), second.encode()),
            Batch.class)
        .isEqualTo(message);
  }

  @ParameterizedTest(name = "message {index}")
  @MethodSource(SAMPLES)
  void rejectsEveryOtherLength(Message message) {
    byte[] frame = encodeMessage(message);

    IntStream.rangeClosed(0, frame.length + 1)
        .filter(length -> length != frame.length)
        .forEach(
            length ->
                assertThatThrownBy(() -> decodeMessage(Arrays.copyOf(frame, length)))
                    .isInstanceOf(InvalidDataException.class));
  }

  @Property(tries = 3000)
  void decodesOnlyCanonicalFrames(
      @ForAll("provideMessages") Message message,
      @ForAll @IntRange(max = 9999) int offset,
      @ForAll byte value) {
    byte[] frame = encodeMessage(message);
    frame[offset % frame.length] = value;

    checkFrame(frame);
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "40s")
  void decodesArbitraryFrames(byte[] frame) {
    checkFrame(frame == null ? new byte[0] : frame);
  }

  @Test
  void rejectsAnUnknownVersionOrCode() {
    assertThatThrownBy(() -> decodeMessage(new byte[] {1, 18}))
        .hasMessageContaining("format version 1");
    assertThatThrownBy(() -> decodeMessage(new byte[] {3, 18}))
        .hasMessageContaining("format version 3");
    assertThatThrownBy(() -> decodeMessage(new byte[] {2, 127})).hasMessageContaining("code=127");
  }

  @Test
  void rejectsRequestsAboveTheirLimits() {
    BlockId id = new BlockId(1, Digest.ZERO);

    for (Message request :
        List.of(
            new SyncMessage.HeaderRequest(id, Message.MAXIMUM_HEADER_COUNT + 1),
            new SyncMessage.ChunkRequest(Digest.ZERO, 0, Message.MAXIMUM_CHUNK_COUNT + 1),
            new SyncMessage.ChunkRequest(Digest.ZERO, -1, 1),
            new SyncMessage.BlockRequest(
                Instance.MAIN, Collections.nCopies(Message.MAXIMUM_BLOCK_COUNT + 1, id)),
            new DisseminationMessage.BatchRequest(
                Collections.nCopies(Message.MAXIMUM_DIGEST_COUNT + 1, Digest.ZERO)))) {
      assertThatThrownBy(() -> decodeMessage(encodeMessage(request)))
          .hasMessageContaining("is outside 0..");
    }
  }

  /** A manifest has a hash for each page. The default account limits allow 1,015,808 pages. */
  @ParameterizedTest
  @ValueSource(ints = {1, 4_096, 4_097, 12_291, 524_289})
  void transfersAManifestInPagesThatEachMatchTheStateRoot(int chunkCount) {
    List<Digest> hashes =
        IntStream.range(0, chunkCount)
            .mapToObj(index -> Digest.compute(new ByteWriter().writeInt(index).toBytes()))
            .toList();
    MerkleTree tree = MerkleTree.fromLeafHashes(hashes);
    List<Digest> receivedHashes = new ArrayList<>();

    for (int pageIndex = 0; pageIndex < ManifestPage.countPages(chunkCount); pageIndex++) {
      byte[] frame =
          encodeMessage(
              new SyncMessage.ManifestPageResponse(
                  new SyncMessage.ManifestPageRequest(tree.getRoot(), pageIndex),
                  ManifestPage.createPage(hashes, tree::getPath, pageIndex)));
      ManifestPage page = ((SyncMessage.ManifestPageResponse) decodeMessage(frame)).page();
      int otherIndex = pageIndex ^ 1;

      assertThat(frame.length).isLessThanOrEqualTo(Message.MAXIMUM_LENGTH);
      page.verifyPage(pageIndex, tree.getRoot());
      assertThatThrownBy(() -> page.verifyPage(otherIndex, tree.getRoot()))
          .isInstanceOf(InvalidDataException.class);
      receivedHashes.addAll(page.chunkHashes());
    }

    assertThat(receivedHashes).isEqualTo(hashes);
  }

  @Provide
  Arbitrary<Message> provideMessages() throws IOException {
    return Arbitraries.of(MessageSamples.createMessages());
  }

  static Stream<byte[]> createSeeds() throws IOException {
    return MessageSamples.createMessages().stream().map(MessageCodecTest::encodeMessage);
  }

  private static void checkFrame(byte[] frame) {
    try {
      assertThat(encodeMessage(decodeMessage(frame))).isEqualTo(frame);
    } catch (InvalidDataException exception) {
      assertThat(exception.getMessage()).isNotBlank();
    }
  }

  private static byte[] encodeMessage(Message message) {
    return MessageCodec.writeMessage(new ByteWriter(), message).toBytes();
  }

  private static Message decodeMessage(byte[] frame) {
    return MessageCodec.decodeMessage(ByteBuffer.wrap(frame));
  }
}

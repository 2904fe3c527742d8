package org.zinnia.protocol.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.PaymentFork.WINNER;
import static org.zinnia.protocol.fixture.PaymentFork.createOrder;
import static org.zinnia.protocol.fixture.PaymentFork.signGroup;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.hash.Digest;

class GroupTest {
  private static final Digest CHAIN_ID = CONSORTIUM.getChainId();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 256})
  void restoresAGroupAndItsSignedBytesFromABatch(int itemCount) {
    Group group = createGroup(itemCount);
    Batch batch =
        ByteReader.decode(Batch.of(0, 3, List.of(createGroup(3), group)).encode(), Batch::read);
    byte[] fields = new byte[Group.SIGNED_FIELDS_LENGTH];
    Arrays.fill(fields, (byte) 1);
    batch.copySignedFields(1, fields, 0);

    assertThat(batch.getGroup(1)).isEqualTo(group);
    assertThat(batch.getGroupIndex(2 + itemCount)).isEqualTo(1);
    assertThat(batch.getContent(2 + itemCount)).isEqualTo(group.getContent(itemCount - 1));
    assertThat(batch.getEncodedLength()).isEqualTo(batch.encode().length);
    assertThat(Group.createSigningPrefix(CHAIN_ID).writeBytes(fields).toBytes())
        .isEqualTo(group.createSignedBytes(CHAIN_ID));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void signsEveryByteOfTheEncoding(int itemCount) {
    Group group = createGroup(itemCount);
    assertThat(isSigned(group)).isTrue();
    for (int offset = 0; offset < group.encode().length - Signature.LENGTH; offset++) {
      byte[] bytes = group.encode();
      bytes[offset] ^= 1;
      if (offset == GroupTable.COUNT_OFFSET) {
        assertRejected(() -> ByteReader.decode(bytes, Group::read), "truncated");
      } else {
        assertThat(isSigned(ByteReader.decode(bytes, Group::read))).as("at %d", offset).isFalse();
      }
    }
  }

  @Test
  void givesAnAdminEntryTheSameSignatureInAGroup() {
    var content = new EntryContent(Ids.createAdminId(0), 7, new Operation.CompleteImport());
    Entry entry = Entry.sign(CHAIN_ID, 2, content, Keys.getAdminKey(0));
    Group group = Group.sign(CHAIN_ID, 2, Horizon.ZERO, content, Keys.getAdminKey(0));

    assertThat(group).isEqualTo(Group.of(entry));
    assertThat(Batch.of(2, 0, List.of(group)).getEntry(0)).isEqualTo(entry);
  }

  @Test
  void rejectsASequenceNumberWithAHorizonOrWithOtherItems() {
    byte[] pair = createGroup(2).encode();
    byte[] single = createGroup(1).encode();
    for (byte[] bytes : List.of(pair, single)) {
      Arrays.fill(bytes, Group.HEADER_LENGTH, Group.HEADER_LENGTH + Long.BYTES, (byte) 0);

      assertRejected(() -> ByteReader.decode(bytes, Group::read), "expected 1 and zeros");
      assertRejected(
          () -> Batch.decodeGroups(0, 0, ByteBuffer.wrap(bytes)), "expected 1 and zeros");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 257})
  void rejectsAGroupOfInvalidSize(int itemCount) {
    assertRejected(() -> createGroup(itemCount), "expected 1..256");
  }

  @Test
  void copiesGroupsBetweenBatches() {
    Batch source = WINNER.block().batches().getFirst();
    var builder = new SignedBatchBuilder();
    IntStream.range(0, source.getGroupCount()).forEach(group -> builder.addGroup(source, group));

    assertThat(builder.buildBatch(0, 0).getDigest()).isEqualTo(source.getDigest());
  }

  @Test
  void keepsTheResultsOfAContentOnlyBlock() {
    FullBlock decoded =
        ByteReader.decode(CompactBlock.encodeContent(WINNER.block()).encode(), CompactBlock::read)
            .decodeBlock();
    Batch unsigned = decoded.batches().getFirst();

    assertThat(decoded.isContentOnly()).isTrue();
    assertThat(ResultsTree.build(decoded.batches(), decoded.getOutcomes()).getRoot())
        .isEqualTo(WINNER.getHeader().resultsRoot());
    assertThat(IntStream.range(0, unsigned.getEntryCount()).mapToObj(unsigned::getContent))
        .containsExactlyElementsOf(
            IntStream.range(0, 5)
                .mapToObj(WINNER.block().batches().getFirst()::getContent)
                .toList());
    assertThat(ByteReader.decode(unsigned.encode(), Batch::read).hasSameEntries(unsigned)).isTrue();
    assertThat(unsigned.getEncodedLength()).isEqualTo(unsigned.encode().length);
  }

  @Test
  void derivesTheIdOfAKeyAsVersion3DerivedItsKeyHash() {
    Digest hash = Digest.compute(new ByteWriter().writeByte(0).writeString("ordre n° 1"));

    assertThat(EntryId.fromKey("ordre n° 1").toHex()).isEqualTo(hash.toHex().substring(0, 32));
    for (String key : List.of("", "a".repeat(257), "\ud800")) {
      assertThatThrownBy(() -> EntryId.fromKey(key)).hasMessageContaining("expected 1..256 bytes");
    }
  }

  private static Group createGroup(int itemCount) {
    return signGroup(
        0,
        Consortium.GATEWAY_ID,
        IntStream.range(0, itemCount)
            .mapToObj(item -> createOrder(item))
            .toArray(Group.Item[]::new));
  }

  private static boolean isSigned(Group group) {
    return LibraryVerifier.INSTANCE.verify(
        Keys.getGatewayKey().getPublicKey(), group.createSignedBytes(CHAIN_ID), group.signature());
  }
}

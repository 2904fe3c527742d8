package org.zinnia.protocol.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;

class BatchCodecTest {
  private static final int ENTRY_COUNT_OFFSET = 10;
  private static final int ITEM_MASK_OFFSET = 14;

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"1, 108", "16, 47", "256, 42"})
  void packsTheTransfersOfOneBank(int groupSize, int maximumEntryLength) {
    Batch batch = createBatch(512 / groupSize, groupSize);

    assertThat(batch.encode().length).isLessThanOrEqualTo(512 * maximumEntryLength);
    assertThat(listGroups(decodeBatch(batch.encode()))).isEqualTo(listGroups(batch));
  }

  @Test
  void restoresGroupsWhicheverOfTheirBytesDiffer() {
    byte[] template = createBatch(1, 1).getGroup(0).encode();
    for (int run = 0; run < 2_000; run++) {
      int[] offsets =
          random
              .ints(random.nextInt(2 * template.length), 0, template.length)
              .filter(offset -> offset != GroupTable.COUNT_OFFSET)
              .toArray();
      ByteWriter groups = new ByteWriter();
      for (int count = random.nextInt(4); count >= 0; count--) {
        byte[] group = template.clone();
        IntStream.of(offsets).forEach(offset -> group[offset] = (byte) random.nextInt());
        groups.writeBytes(group);
      }
      Batch batch = Batch.decodeGroups(0, 0, groups.toBuffer());
      Batch decoded = decodeBatch(batch.encode());

      ByteWriter decodedGroups = new ByteWriter();
      listGroups(decoded).forEach(decodedGroups::write);
      assertThat(decodedGroups.toBytes()).isEqualTo(groups.toBytes());
      assertThat(decoded.getDigest()).isEqualTo(batch.getDigest());
    }
  }

  @Test
  void acceptsOnlyTheCanonicalEncoding() {
    byte[] encoded = createBatch(2, 1).encode();
    int nonCanonicalCount = 0;
    for (int offset = ENTRY_COUNT_OFFSET; offset < encoded.length; offset++) {
      for (int value = 0; value < 256; value++) {
        byte[] altered = encoded.clone();
        altered[offset] = (byte) value;
        try {
          assertThat(Batch.of(0, 3, listGroups(decodeBatch(altered))).encode()).isEqualTo(altered);
        } catch (InvalidDataException exception) {
          nonCanonicalCount += String.valueOf(exception.getMessage()).contains("canonical") ? 1 : 0;
        }
      }
    }
    assertThat(nonCanonicalCount).isPositive();
  }

  @Test
  void rejectsEntriesThatTakeNoBytes() {
    ByteBuffer encoded = ByteBuffer.wrap(createBatch(1, 1).encode());
    encoded.putInt(ENTRY_COUNT_OFFSET, Batch.MAXIMUM_ENTRY_COUNT).putLong(ITEM_MASK_OFFSET, 0);

    assertThatThrownBy(() -> decodeBatch(encoded.array()))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("does not have entryCount=8192 ids");
  }

  private static Batch decodeBatch(byte[] encoded) {
    return ByteReader.decode(encoded, Batch::read);
  }

  private static List<Group> listGroups(Batch batch) {
    return IntStream.range(0, batch.getGroupCount()).mapToObj(batch::getGroup).toList();
  }

  private Batch createBatch(int groupCount, int groupSize) {
    return Batch.of(0, 3, Stream.generate(() -> createGroup(groupSize)).limit(groupCount).toList());
  }

  private Group createGroup(int groupSize) {
    byte[] signature = new byte[Signature.LENGTH];
    random.nextBytes(signature);
    return new Group(
        0,
        Ids.createGatewayId(3, 1 + random.nextInt(130)),
        new Horizon(1_000_000, 1_800_000_000_000L),
        Stream.generate(this::createItem).limit(groupSize).toList(),
        Signature.of(signature));
  }

  private Group.Item createItem() {
    return new Group.Item(
        new EntryId(random.nextLong(), random.nextLong()),
        new Operation.Transfer(
            Ids.createAccountId(3, random.nextInt(300_000)),
            Ids.createAccountId(random.nextInt(31), random.nextInt(300_000)),
            random.nextInt(1_000),
            new UUID(random.nextLong(), random.nextLong())));
  }
}

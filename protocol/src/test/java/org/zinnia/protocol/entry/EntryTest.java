package org.zinnia.protocol.entry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.time.Instant;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.hash.MerkleTree;

class EntryTest {
  @Property
  void decodesEveryBytePatternAndEncodesItUnchanged(
      @ForAll @Size(Entry.LENGTH) byte[] bytes,
      @ForAll @IntRange(max = 8) int kind,
      @ForAll @IntRange(max = Operation.LENGTH - 1) int paddingLength) {
    bytes[Entry.UNSIGNED_LENGTH - Operation.LENGTH] = (byte) kind;
    Arrays.fill(bytes, Entry.UNSIGNED_LENGTH - paddingLength, Entry.UNSIGNED_LENGTH, (byte) 0);
    Batch batch = Batch.decodeLegacyEntries(0, 0, bytes);
    Entry entry = batch.getEntry(0);

    assertThat(entry.encode()).isEqualTo(bytes);
    assertThat(batch.getEntryEpoch(0)).isEqualTo(entry.epoch());
    assertThat(batch.getGatewayId(0)).isEqualTo(entry.content().gatewayId());
    assertThat(batch.getSequence(0)).isEqualTo(entry.content().sequence());
    if (entry.content().operation() instanceof Operation.Transfer transfer) {
      assertThat(batch.getDebitAccount(0)).isEqualTo(transfer.debitAccount());
      assertThat(batch.getCreditAccount(0)).isEqualTo(transfer.creditAccount());
      assertThat(batch.getAmount(0)).isEqualTo(transfer.amount());
    }
  }

  @Test
  void decodesNonZeroPaddingAsMalformed() {
    byte[] bytes = new Operation.Cancel().encode();
    bytes[Operation.LENGTH - 1] = 1;

    assertThat(ByteReader.decode(bytes, Operation::read)).isInstanceOf(Operation.Malformed.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, Entry.LENGTH + 1, (Batch.MAXIMUM_ENTRY_COUNT + 1) * Entry.LENGTH})
  void rejectsABatchOfInvalidLength(int length) {
    assertRejected(
        () -> Batch.decodeLegacyEntries(0, 0, new byte[length]), "is not 1..8192 entries");
  }

  @Test
  void resultsRootIgnoresEpochSignatureAndSkippedEntries() {
    Entry entry = FIRST.block().batches().getFirst().getEntry(0);
    Entry signedAgain =
        Entry.sign(CONSORTIUM.getChainId(), 1, entry.content(), Keys.getGatewayKey());
    byte[] outcomes = {Outcome.SKIPPED_WRONG_EPOCH.getCode(), Outcome.APPLIED.getCode()};

    MerkleTree tree =
        ResultsTree.build(
            List.of(Batch.ofLegacyEntries(1, 0, List.of(entry, signedAgain))), outcomes);

    assertThat(signedAgain.signature()).isNotEqualTo(entry.signature());
    assertThat(tree.getRoot()).isEqualTo(entry.content().hashResult(Outcome.APPLIED));
  }

  @Test
  void readsATransferWithADeadlineInPlaceAndFromAnOlderDocument() {
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(255, -2),
            Ids.createAccountId(129, -3),
            7,
            new UUID(1, 2),
            (1L << 48) - 5);
    var entry =
        new Entry(0, new EntryContent(1, 2, transfer), Signature.of(new byte[Signature.LENGTH]));
    Batch batch = Batch.ofLegacyEntries(0, 0, List.of(entry));

    assertThat(batch.getEntry(0)).isEqualTo(entry);
    assertThat(
            new Operation.Transfer(
                batch.getDebitAccount(0),
                batch.getCreditAccount(0),
                batch.getAmount(0),
                batch.getReference(0),
                batch.getNotAfterMillis(0)))
        .isEqualTo(transfer);
    assertThat(
            new Operation.Malformed(HexFormat.of().formatHex(transfer.encode())).decodeNewerCode())
        .isEqualTo(transfer);
    assertThatThrownBy(() -> transfer.withDeadline(Instant.ofEpochMilli(-1)))
        .hasMessageContaining("notAfterMillis=-1");
  }

  @Test
  void acceptsTheMalformedSpellingOfACancelOnlyWithAKeyHash() {
    var cancel = new Operation.Cancel(new UUID(0, 1));
    var plain = new Operation.Malformed(HexFormat.of().formatHex(new Operation.Cancel().encode()));

    assertThat(new Operation.Malformed(HexFormat.of().formatHex(cancel.encode())).decodeNewerCode())
        .isEqualTo(cancel);
    assertThat(plain.decodeNewerCode()).isEqualTo(plain);
    assertThatThrownBy(() -> new Operation.Cancel(new UUID(0, 0))).hasMessageContaining("keyHash");
  }
}

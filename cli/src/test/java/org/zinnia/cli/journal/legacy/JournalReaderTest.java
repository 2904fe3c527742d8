package org.zinnia.cli.journal.legacy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.cli.OldBankFixture;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.hash.Digest;

class JournalReaderTest {
  @TempDir Path directory;

  private Digest chainId;

  @ParameterizedTest
  @CsvSource({"1, 2", "1, 3", "2, 3"})
  void readsTheSameOrdersFromAConvertedJournal(int version, int laterVersion) throws IOException {
    extractFixture(version);

    assertThat(readOrders("first-converted-" + laterVersion))
        .hasSize(20)
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields("key")
        .containsExactlyInAnyOrderElementsOf(readOrders("first"));
  }

  /** Its table has a record for each entry of the first host, under hashes that are no keys. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void takesNoEntryOfAnotherJournalForAKey(int version) throws IOException {
    extractFixture(version);

    assertThat(readOrders("standby"))
        .filteredOn(order -> order.state() != OldOrder.State.ABORTED)
        .extracting(OldOrder::id)
        .containsExactly(EntryId.fromKey("standby-0"));
  }

  @Test
  void readsTheFailedKeysOfAnotherJournalFromItsAborts() throws IOException {
    extractFixture(3);

    assertThat(readOrders("standby"))
        .filteredOn(order -> order.state() == OldOrder.State.ABORTED)
        .extracting(OldOrder::id)
        .containsExactlyInAnyOrder(EntryId.fromKey("second-5"), EntryId.fromKey("second-11"));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void ignoresATornTail(int version) throws IOException {
    extractFixture(version);

    assertThat(readOrders("torn"))
        .map(order -> order.key() + " " + order.state())
        .containsExactly("torn-0 FINISHED", "torn-1 OPEN");
  }

  @ParameterizedTest
  @CsvSource({
    "1, journal, 20, offset 0 is corrupt",
    "1, journal, 100, is corrupt",
    "2, keys-0, 100, record 1 of keys-0 is corrupt",
    "3, keys-0, 0, record 0 of keys-0 is corrupt"
  })
  void refusesDamage(int version, String name, int offset, String expectedMessage)
      throws IOException {
    extractFixture(version);
    Path file = directory.resolve("first").resolve(name);
    byte[] bytes = Files.readAllBytes(file);
    bytes[offset] ^= 1;
    Files.write(file, bytes);

    assertRefused(expectedMessage);
  }

  @Test
  void refusesAMissingOrTruncatedFile() throws IOException {
    extractFixture(3);
    Path file = directory.resolve("first/journal");

    Files.delete(directory.resolve("first/keys-0"));
    assertRefused("keys-0 is missing");
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 30));
    assertRefused("the header is corrupt");
    Files.delete(file);
    assertThatThrownBy(() -> readOrders("first")).isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> readOrders("absent")).isInstanceOf(NoSuchFileException.class);
    assertThat(directory.resolve("absent")).doesNotExist();
  }

  @Test
  void refusesAnotherBankOrChain() throws IOException {
    extractFixture(2);

    assertThatThrownBy(() -> JournalReader.readOrders(directory.resolve("first"), chainId, 1))
        .hasMessageContainingAll("belongs to gateway 0:5", "expected bank 1");
    chainId = Digest.ZERO;
    assertRefused("expected bank 0 of chain 0000");
  }

  @Test
  void refusesALockedJournal() throws IOException {
    extractFixture(1);
    try (var channel = FileChannel.open(directory.resolve("first/lock"), StandardOpenOption.WRITE);
        var _ = channel.lock()) {
      assertThatThrownBy(() -> readOrders("first")).hasMessageContaining("locked by a running");
    }
  }

  private void extractFixture(int version) throws IOException {
    chainId = OldBankFixture.extractArchive(version, directory).readChainId();
  }

  private List<OldOrder> readOrders(String name) throws IOException {
    return JournalReader.readOrders(directory.resolve(name), chainId, 0);
  }

  private void assertRefused(String expectedMessage) {
    assertThatThrownBy(() -> readOrders("first"))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContainingAll("cannot use the journal in", expectedMessage);
  }
}

package org.zinnia.client.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;

class ReceiptStoreTest {
  @TempDir Path directory;

  @Test
  void keepsTheNewestEntriesAcrossFilesAndDetectsDamage() throws IOException {
    var store = new ReceiptStore(directory);
    for (int sequence = 1; sequence <= 60_000; sequence++) {
      var content = new EntryContent(1, sequence, new Operation.Cancel());
      store.addEntry(
          new JournalEntry(null, content, false, null, null, null, JournalEntry.NOT_FINAL));
      if (sequence % 20_000 == 0) {
        store.flushEntries();
      }
    }

    var entries = new ReceiptStore(directory).readEntries(ReceiptStore.CAPACITY).reversed();
    assertThat(entries.stream().map(entry -> entry.content().sequence()).toList())
        .isEqualTo(
            LongStream.rangeClosed(60_001L - ReceiptStore.CAPACITY, 60_000).boxed().toList());
    assertThat(directory.toFile().list()).containsOnly("receipts-1-20000", "receipts-2-20000");

    Files.write(directory.resolve("receipts-2-20000"), new byte[] {3, 0, 0, 0, 0, 0, 0, 0, 0});
    assertThatThrownBy(() -> store.readEntries(1)).hasMessageContaining("is corrupt");
  }
}

package org.zinnia.client.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.testing.ExpectedFailure;

class SequenceAssignmentsTest {
  private static final int GATEWAY_ID = 1;
  private static final Operation OWN_TRANSFER = new Operation.Transfer(1, 2, 3, new UUID(0, 1));
  private static final Operation OTHER_TRANSFER = new Operation.Transfer(1, 2, 3, new UUID(0, 2));
  private static final JournalEntry OPEN_ORDER = createEntry(OWN_TRANSFER, JournalEntry.NOT_FINAL);

  @TempDir Path directory;

  @Test
  void comparesAnOpenOrderWhileTheJournalStaysLocked() throws IOException {
    try (var journal = openJournal()) {
      journal.appendEntry(OPEN_ORDER, () -> {});

      assertThat(findConflict(0, OTHER_TRANSFER)).isEqualTo(OPEN_ORDER);
      assertThat(findConflict(0, ClientJournal.createCancel("other"))).isEqualTo(OPEN_ORDER);
      assertThat(findConflict(0, OWN_TRANSFER)).isNull();
      assertThat(findConflict(0, ClientJournal.createCancel("own"))).isNull();
      assertThat(findConflict(0, new Operation.Cancel())).isNull();
      assertThat(findConflict(1, OTHER_TRANSFER)).isNull();
      assertThatThrownBy(this::openJournal).hasMessageContaining("locked by another client");

      journal.appendEntry(createEntry(OWN_TRANSFER, 0), () -> {});
      assertThat(findConflict(0, OWN_TRANSFER)).isNull();
    }
  }

  @Test
  void findsASupersededOrderBeforeAndAfterACompaction() throws IOException {
    var superseded =
        JournalEntry.supersedeContent(OPEN_ORDER.content(), System.currentTimeMillis());
    try (var journal = openJournal()) {
      journal.appendEntry(superseded, () -> {});
    }
    assertThat(findConflict(0, OTHER_TRANSFER)).isEqualTo(superseded);

    JournalCompaction.compactJournal(directory, Digest.ZERO, GATEWAY_ID);

    assertThat(directory.resolve("keys-0")).exists();
    assertThat(findConflict(0, OTHER_TRANSFER))
        .extracting(JournalEntry::content)
        .isEqualTo(OPEN_ORDER.content());
    assertThat(findConflict(1, OTHER_TRANSFER)).isNull();
  }

  /** The records are those of a standby whose pending key another journal has cancelled. */
  @Test
  @ExpectedFailure("conflict with the cancel of the same key")
  void findsNoConflictWithAnotherJournalsCancelOfTheSameKey() throws IOException {
    Operation cancel = ClientJournal.createCancel("own");
    var content = new EntryContent(GATEWAY_ID, 0, cancel);
    var importedCancel =
        new JournalEntry(
            JournalEntry.NO_ID, null, content, 0, null, null, null, 0, Outcome.CANCELLED);
    try (var journal = openJournal()) {
      journal.appendEntry(OPEN_ORDER, () -> {});
      journal.appendEntry(importedCancel, () -> {});
      assertThat(findConflict(0, cancel)).isNull();

      journal.appendEntry(JournalEntry.supersedeContent(OPEN_ORDER.content(), 0), () -> {});
      journal.appendEntry(
          createEntry(OWN_TRANSFER, 0)
              .withFlag(JournalEntry.CANCEL_REQUESTED_FLAG)
              .withFlag(JournalEntry.ABORTED_FLAG),
          () -> {});
    }

    assertThat(findConflict(0, cancel)).as("conflict with the cancel of the same key").isNull();
  }

  @Test
  void ignoresAReservation() throws IOException {
    try (var journal = openJournal()) {
      Operation reservation = journal.createReservation("own", new UUID(0, 1), true);
      journal.appendEntry(createEntry(reservation, JournalEntry.NOT_FINAL), () -> {});
    }

    assertThat(findConflict(0, OTHER_TRANSFER)).isNull();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void neitherConvertsNorTruncatesAnOlderFormatWithATornTail(int formatVersion) throws IOException {
    LegacyJournalWriter.writeJournal(directory, Digest.ZERO, formatVersion, List.of(OPEN_ORDER));
    Path file = directory.resolve("journal");
    Files.write(file, new byte[] {1, 2, 3}, StandardOpenOption.APPEND);
    Files.setLastModifiedTime(file, FileTime.fromMillis(0));
    byte[] expectedContent = Files.readAllBytes(file);

    assertThat(findConflict(0, OTHER_TRANSFER)).isEqualTo(OPEN_ORDER);

    assertThat(MoreFiles.listFiles(directory)).containsExactly(file);
    assertThat(file).hasBinaryContent(expectedContent);
    assertThat(Files.getLastModifiedTime(file).toMillis()).isZero();
  }

  private ClientJournal openJournal() {
    return ClientJournal.open(directory, Digest.ZERO, GATEWAY_ID, Retention.DEFAULT);
  }

  private @Nullable JournalEntry findConflict(long sequence, Operation executed)
      throws IOException {
    return SequenceAssignments.findConflictingOrder(
        directory, Digest.ZERO, new EntryContent(GATEWAY_ID, sequence, executed));
  }

  private static JournalEntry createEntry(Operation operation, long finalMillis) {
    return new JournalEntry(
        "own", new EntryContent(GATEWAY_ID, 0, operation), false, null, null, null, finalMillis);
  }
}

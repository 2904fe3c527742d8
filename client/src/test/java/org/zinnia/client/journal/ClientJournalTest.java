package org.zinnia.client.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

@Timeout(120)
class ClientJournalTest {
  private static final int GATEWAY_ID = 1;

  @TempDir Path directory;

  @Test
  void keepsExactlyTheCompleteFramesOfATruncatedFile() throws IOException {
    List<Long> lengths = writeEntries(2);
    byte[] bytes = Files.readAllBytes(getFile());

    for (long length = lengths.getFirst(); length <= bytes.length; length++) {
      Files.write(getFile(), Arrays.copyOf(bytes, (int) length));
      long crashLength = length;
      int expectedCount = (int) lengths.stream().skip(1).filter(end -> end <= crashLength).count();
      try (var journal = openJournal()) {
        assertThat(journal.getNextSequence()).isEqualTo(expectedCount);
        appendEntry(journal, createEntry(7, JournalEntry.NOT_FINAL));
      }
      try (var journal = openJournal()) {
        assertThat(journal.listOpenEntries()).hasSize(expectedCount + 1);
      }
    }
  }

  @Test
  void refusesDamageBeforeTheLastFrameAndLeavesTheFileUnchanged() throws IOException {
    List<Long> lengths = writeEntries(2);
    byte[] bytes = Files.readAllBytes(getFile());

    for (int offset = 0; offset < lengths.get(1); offset++) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 1;
      Files.write(getFile(), damaged);
      assertThatThrownBy(this::openJournal)
          .isInstanceOf(InvalidDataException.class)
          .hasMessageContaining("corrupt");
      assertThat(getFile()).hasBinaryContent(damaged);
    }
  }

  @Test
  void refusesTheJournalOfAnotherGateway() throws IOException {
    writeEntries(1);

    assertThatThrownBy(
            () -> ClientJournal.open(directory, Digest.ZERO, GATEWAY_ID + 1, Retention.DEFAULT))
        .hasMessageContaining("belongs to gateway 0:1");
  }

  @Test
  void compactionDropsOnlyFinalEntriesOutsideTheRetention() throws IOException {
    try (var journal =
        new ClientJournal(
            directory,
            Digest.ZERO,
            GATEWAY_ID,
            createOptions(new Retention(Duration.ofHours(1), 5)),
            0)) {
      appendEntry(journal, createEntry(0, JournalEntry.NOT_FINAL));
      appendEntry(journal, createEntry(1, System.currentTimeMillis()));
      for (int sequence = 2; sequence < 100; sequence++) {
        appendEntry(journal, createEntry(sequence, 0));
      }
    }

    try (var journal = openJournal()) {
      assertThat(journal.getNextSequence()).isEqualTo(100);
      assertThat(List.of("key-0", "key-1", "key-95", "key-99"))
          .allMatch(key -> journal.findEntry(key) != null);
      assertThat(journal.findEntry("key-2")).isNull();
      assertThat(Files.size(getFile())).isLessThan(2_000);
    }
  }

  @Test
  void reportsAFailedWriteInLaterLookups() throws IOException {
    Path journalDirectory = directory.resolve("original");
    try (ClientJournal journal =
        ClientJournal.open(journalDirectory, Digest.compute(new byte[0]), 1, Retention.DEFAULT)) {
      Files.move(journalDirectory, directory.resolve("moved"));

      // The compaction cannot create its file.
      journal.markSequencesVerified(0);

      assertThat(journal.getFailure()).isDone();
      assertThatThrownBy(() -> journal.findFinalEntry("key"))
          .hasMessageContaining("cannot write the journal: " + journal.getFailure().join());
    }
  }

  @Test
  void countsNoAbortAgainstTheRetention() throws IOException {
    var options = createOptions(new Retention(Duration.ofHours(1), 20));
    try (var journal = new ClientJournal(directory, Digest.ZERO, GATEWAY_ID, options, 0)) {
      // Each submission is followed by its abort and by the aborts of two gaps.
      for (int sequence = 0; sequence < 400; sequence += 4) {
        appendEntry(journal, createEntry(sequence, 0));
        for (int offset = 1; offset < 4; offset++) {
          var abort =
              offset == 1
                  ? ClientJournal.createAbort("key-" + sequence, sequence)
                  : ClientJournal.createAbort(null, sequence + offset);
          var content = new EntryContent(GATEWAY_ID, sequence + offset, abort.toOperation());
          appendEntry(journal, new JournalEntry(null, content, false, null, null, null, 0));
        }
        assertThat(journal.findEntry("key-" + Math.max(0, sequence - 19 * 4))).isNotNull();
      }
      assertThat(journal.findEntry("key-0")).isNull();
    }

    // The changed duration causes a compaction, with the counts from the stored tables.
    var retention = new Retention(Duration.ofHours(2), 20);
    try (var journal = ClientJournal.open(directory, Digest.ZERO, GATEWAY_ID, retention)) {
      assertThat(journal.findEntry("key-320")).isNotNull();
    }
  }

  @Test
  void reportsAFailedWrite() throws IOException {
    try (var journal =
        new ClientJournal(
            directory, Digest.ZERO, GATEWAY_ID, createOptions(Retention.DEFAULT), 0)) {
      Files.createDirectory(directory.resolve("journal.new"));
      appendEntry(journal, createEntry(0, JournalEntry.NOT_FINAL));

      assertThat(journal.getFailure().join()).isInstanceOf(IOException.class);
    }
  }

  @Test
  void findsEveryKeyAfterItHasMovedToDisk() throws IOException {
    int entryCount = 200_000;
    var writes = new ConcurrentLinkedQueue<Runnable>();
    var options = new ClientJournal.Options(Retention.DEFAULT, writes::add, InstantSource.system());
    var journal = ClientJournal.open(directory, Digest.ZERO, GATEWAY_ID, options);
    for (int sequence = 0; sequence < entryCount; sequence++) {
      journal.appendEntry(createEntry(sequence, 1), () -> {});
      if (sequence % 10_000 == 9_999) {
        writes.remove().run();
      }
    }
    var closing = CompletableFuture.runAsync(journal::close);
    while (!closing.isDone()) {
      Optional.ofNullable(writes.poll()).ifPresent(Runnable::run);
    }

    assertThat(Files.size(getFile())).isLessThan(100L * 65_536);
    try (var reopened = openJournal()) {
      assertThat(IntStream.range(0, entryCount))
          .allMatch(
              sequence ->
                  createEntry(sequence, 1).equals(reopened.findFinalEntry("key-" + sequence)));
      assertThat(reopened.findFinalEntry("key-" + entryCount)).isNull();
    }
  }

  @Test
  void forgetsNoKeyOfADamagedOrMissingTable() throws IOException {
    try (var journal =
        new ClientJournal(
            directory, Digest.ZERO, GATEWAY_ID, createOptions(Retention.DEFAULT), 0)) {
      appendEntry(journal, createEntry(0, 1));
    }
    Path table = directory.resolve("keys-0");
    byte[] bytes = Files.readAllBytes(table);

    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] damaged = bytes.clone();
      damaged[offset] ^= 1;
      Files.write(table, bytes);
      try (var journal = openJournal()) {
        Files.write(table, damaged, StandardOpenOption.WRITE);
        assertThatThrownBy(() -> journal.findFinalEntry("key-0")).hasMessageContaining("corrupt");
      }
      assertThatThrownBy(this::openJournal)
          .isInstanceOf(InvalidDataException.class)
          .hasMessageContaining("keys-0 is corrupt");
    }
    Files.delete(table);
    assertThatThrownBy(this::openJournal).hasMessageContaining("keys-0 is missing");
  }

  @Test
  void refusesADirectoryWithoutItsMainFileAndKeepsTheTables() throws IOException {
    try (var journal =
        new ClientJournal(
            directory, Digest.ZERO, GATEWAY_ID, createOptions(Retention.DEFAULT), 0)) {
      appendEntry(journal, createEntry(0, 1));
    }
    byte[] table = Files.readAllBytes(directory.resolve("keys-0"));
    Files.delete(getFile());

    assertThatThrownBy(this::openJournal)
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("has the file keys-0 and lacks the file journal");
    assertThat(directory.resolve("keys-0")).hasBinaryContent(table);
  }

  /** Earlier versions take the lock with {@link FileChannel#tryLock}. */
  @Test
  void keepsItsLockWhenTheProcessReadsTheLockFile() throws IOException {
    try (var _ = openJournal()) {
      Path lockFile = directory.resolve("lock");
      Files.copy(lockFile, directory.resolve("backup"));

      assertThatThrownBy(this::openJournal).hasMessageContaining("locked by another client");
      try (var channel = FileChannel.open(lockFile, StandardOpenOption.WRITE)) {
        assertThat(channel.tryLock()).isNull();
      }
    }
  }

  /** Version 0.1.0 wrote the resource. The second round reads the converted files. */
  @Test
  void convertsAJournalOfTheFirstFormatWhole() throws IOException {
    try (var input = getClass().getResourceAsStream("/journal-format-1.bin")) {
      Files.copy(input, getFile());
    }
    Digest chainId = Digest.fromBytes(Files.readAllBytes(getFile()), 13);

    for (int round = 0; round < 2; round++) {
      try (var journal = ClientJournal.open(directory, chainId, GATEWAY_ID, Retention.DEFAULT)) {
        assertThat(List.of(journal.getNextSequence(), journal.getKnownSequence())).containsOnly(4L);
        assertThat(journal.findFinalEntry("final").disposition()).isEqualTo(Disposition.REPLAYED);
        assertThat(journal.findFinalEntry(new UUID(0, 1)).content().sequence()).isZero();
        assertThat(journal.listOpenEntries())
            .map(
                entry ->
                    entry.idempotencyKey()
                        + " "
                        + (entry.receipt() != null)
                        + " "
                        + entry.isCancelRequested())
            .containsExactly("saved true false", "pending false false", "cancelled false true");
      }
    }
  }

  /**
   * Version 0.2.0 wrote the resources. The table has numbers 0 and 1. Later frames finish number 2,
   * import another entry under the open number 3, and cancel number 6.
   */
  @Test
  void convertsAJournalOfTheSecondFormatWhole() throws IOException {
    for (String name : List.of("journal", "keys-2")) {
      try (var input = getClass().getResourceAsStream("/journal-format-2/" + name)) {
        Files.copy(input, directory.resolve(name));
      }
    }

    for (int round = 0; round < 2; round++) {
      assertThat(Files.readAllBytes(getFile())[12])
          .as("format version")
          .isEqualTo((byte) (2 + round));
      try (var journal = openJournal()) {
        assertThat(List.of(journal.getNextSequence(), journal.getKnownSequence()))
            .containsExactly(7L, 4L);
        assertThat(
                Stream.of("own", "claimed", "superseded", "finished").map(journal::findFinalEntry))
            .map(entry -> entry.content().sequence() + " " + entry.isSuperseded())
            .containsExactly("0 false", "1 false", "1 true", "2 false");
        assertThat(journal.isSuperseded(1)).isTrue();
        assertThat(Stream.of(11L, 23L))
            .flatMap(
                amount ->
                    journal.findImportedEntries(
                        new Operation.Transfer(1, 2, amount, new UUID(0, amount))))
            .map(match -> match.entry().importedOutcome() + " " + match.isClaimed())
            .containsExactly("APPLIED true", "REJECTED_INSUFFICIENT_FUNDS false");
        assertThat(journal.listOpenEntries())
            .map(
                entry ->
                    entry.idempotencyKey()
                        + " "
                        + entry.content().sequence()
                        + " "
                        + entry.isCancelRequested())
            .containsExactly("conflicting 3 false", "cancelled 6 true");
        assertThat(journal.allocateId()).isEqualTo(7);
      }
    }
  }

  private static ClientJournal.Options createOptions(Retention retention) {
    return new ClientJournal.Options(retention, Runnable::run, InstantSource.system());
  }

  /** Returns the file's length before the first entry and after each. */
  private List<Long> writeEntries(int count) throws IOException {
    try (var journal = openJournal()) {
      var lengths = new ArrayList<>(List.of(Files.size(getFile())));
      for (int sequence = 0; sequence < count; sequence++) {
        appendEntry(journal, createEntry(sequence, JournalEntry.NOT_FINAL));
        lengths.add(Files.size(getFile()));
      }
      return lengths;
    }
  }

  private ClientJournal openJournal() {
    return ClientJournal.open(directory, Digest.ZERO, GATEWAY_ID, Retention.DEFAULT);
  }

  private Path getFile() {
    return directory.resolve("journal");
  }

  private static void appendEntry(ClientJournal journal, JournalEntry entry) {
    var durable = new CompletableFuture<Boolean>();
    journal.appendEntry(entry, () -> durable.complete(true));
    durable.join();
  }

  private static JournalEntry createEntry(long sequence, long finalMillis) {
    return new JournalEntry(
        "key-" + sequence,
        new EntryContent(GATEWAY_ID, sequence, new Operation.Cancel()),
        false,
        null,
        null,
        null,
        finalMillis);
  }
}

package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.createCertificate;
import static org.zinnia.storage.TestData.createSnapshot;
import static org.zinnia.storage.TestData.flipBit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.ledger.snapshot.SnapshotContent;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.PaymentRecord;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.PastAccounts;
import org.zinnia.storage.archive.Archive;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

class BalanceFilesTest {
  private static final int PAGE_SIZE = AccountProof.Page.SIZE;
  private static final long END_ID = 1L << 32;

  @TempDir Path directory;
  private final LedgerSnapshot snapshot = createSnapshot(3 * PAGE_SIZE);
  private final MemoryObjectStore objects = new MemoryObjectStore();
  private FileChainStore store;
  private BalanceFiles files;

  @BeforeEach
  void openStore() throws IOException {
    var bucket = new ArchiveLocation.Bucket(objects);
    store = FileChainStore.open(directory, CHAIN_ID, StoreOptions.DEFAULTS.withArchive(bucket));
    commitBlocks(store, 10);
    files =
        new BalanceFiles(
            directory.resolve("balances"), new Archive(new Disk(FaultInjector.NONE), bucket));
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void keepsASavedStateOnceEachPageHasItsShareOfEntries() throws IOException {
    long intervalCount = 3L * BalanceFiles.ENTRIES_PER_PAGE;
    for (int height = 1; height < 8; height++) {
      files.offerState(
          new CertifiedSnapshot(certifyBlock(height), withEntryCount(height * intervalCount / 3)),
          1);
    }
    store.saveSnapshot(certifyBlock(9), withEntryCount(4 * intervalCount));
    store.loadSnapshot();

    assertThat(IntStream.of(1, 3, 4, 7).mapToLong(this::findHeight))
        .containsExactly(3L, 3L, 6L, 9L);
    assertThat(findHeight(10)).isNegative();
  }

  @Test
  void readsARangeOfPagesAcrossFiles() throws IOException {
    int count = BalanceFiles.MAXIMUM_PAGE_COUNT;
    LedgerSnapshot large = createSnapshot((count + 2) * PAGE_SIZE);
    files.saveAccounts(store.getCommittedId(4), large);
    long startId = (count - 2L) * PAGE_SIZE + 1;

    assertThat(store.findPastAccounts(2, startId, END_ID, 256))
        .isEqualTo(listPages(large, count - 1, count + 2));
    assertThat(store.findPastAccounts(2, startId, END_ID, 2))
        .isEqualTo(listPages(large, count - 1, count + 1));
    assertThat(store.findPastAccounts(2, 0, 2 * PAGE_SIZE, 256)).isEqualTo(listPages(large, 0, 2));
    assertThat(store.findPastAccounts(2, END_ID, 2 * END_ID, 256))
        .isEqualTo(listPages(large, 0, 0));

    Files.delete(listLocalFiles().getLast());
    assertThat(store.findPastAccounts(2, startId, END_ID, 256)).as("a partial save").isNull();
  }

  @Test
  void skipsTheStateOfADisplacedBlock() throws IOException {
    files.saveAccounts(new BlockId(3, CHAIN_ID), snapshot);
    files.saveAccounts(store.getCommittedId(4), snapshot);

    assertThat(findHeight(1)).isEqualTo(4);
  }

  @Test
  void returnsNothingFromACorruptFile() throws IOException {
    files.saveAccounts(store.getCommittedId(4), snapshot);
    Path path = listLocalFiles().getFirst();

    for (long offset : List.of(0L, 20L, 100L, Files.size(path) - 1)) {
      assertThat(findHeight(1)).isEqualTo(4);
      byte[] content = Files.readAllBytes(path);
      flipBit(path, offset);
      assertThat(findHeight(1)).isNegative();
      Files.write(path, content);
    }
  }

  @Test
  void movesAllButTheNewestToTheArchive() throws IOException {
    files.saveAccounts(store.getCommittedId(4), snapshot);
    files.saveAccounts(store.getCommittedId(8), createSnapshot(1));

    store.archiveSegments(1);

    assertThat(listLocalFiles()).hasSize(1);
    assertThat(store.findPastAccounts(1, 0, END_ID, 256)).isEqualTo(listPages(snapshot, 0, 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "last page", "truncation"})
  void scrubDeletesOnlyTheDamagedFile(String damage) throws IOException {
    files.saveAccounts(store.getCommittedId(4), snapshot);
    files.saveAccounts(store.getCommittedId(8), snapshot);
    Path path = listLocalFiles().getFirst();
    switch (damage) {
      case "table" -> flipBit(path, 20);
      case "last page" -> flipBit(path, Files.size(path) - 10);
      default -> Files.write(path, Arrays.copyOf(Files.readAllBytes(path), 100));
    }

    scrubBalanceFiles();

    assertThat(findHeight(1)).isEqualTo(8);
    assertThat(store.getMetrics().corruptionCount.sum()).isEqualTo(1);
  }

  @Test
  void scrubForgetsAnArchivedFileOnlyOnceItsObjectIsLost() throws IOException {
    files.saveAccounts(store.getCommittedId(4), snapshot);
    files.saveAccounts(store.getCommittedId(8), snapshot);
    store.archiveSegments(1);
    scrubBalanceFiles();
    assertThat(findHeight(1)).isEqualTo(4);

    objects.versionsByName.keySet().removeIf(name -> name.contains(".balances"));
    scrubBalanceFiles();

    assertThat(findHeight(1)).isEqualTo(8);
  }

  private void scrubBalanceFiles() throws IOException {
    for (var check : store.createScrubber().listChecks().entrySet()) {
      if (check.getKey().startsWith("balances")) {
        check.getValue().run();
      }
    }
  }

  private Certificate certifyBlock(long height) {
    return createCertificate(
        Statement.forAttestation(0, store.getCommittedId(height), Digest.ZERO));
  }

  private long findHeight(int minimumHeight) {
    PastAccounts accounts = store.findPastAccounts(minimumHeight, 0, END_ID, 256);
    return accounts == null ? -1 : accounts.height();
  }

  private List<Path> listLocalFiles() throws IOException {
    return Disk.listFiles(files.directory(), ".*balances");
  }

  private static PastAccounts listPages(LedgerSnapshot state, int startIndex, int endIndex) {
    return new PastAccounts(
        4, IntStream.range(startIndex, endIndex).mapToObj(state::getPage).toList());
  }

  private LedgerSnapshot withEntryCount(long entryCount) {
    LedgerState state = snapshot.createState();
    PaymentRecord initial = PaymentRecord.DEFAULT;
    return new LedgerSnapshot(
        new SnapshotContent(
            CHAIN_ID,
            0,
            0,
            false,
            false,
            state.getBanks().stream().map(Bank::toRecord).toList(),
            new PaymentRecord(
                1,
                initial.importingBanks(),
                initial.retention(),
                0,
                entryCount,
                initial.horizon(),
                List.of()),
            List.of(),
            state.getAccounts().freezePages()));
  }
}

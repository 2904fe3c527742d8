package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.computeId;
import static org.zinnia.storage.TestData.createBlock;
import static org.zinnia.storage.TestData.flipBit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.disk.Disk;

/** A state of 1.6 MB, and a snapshot interval of 1 MB. */
class LargeSnapshotTest {
  private static final int ACCOUNT_COUNT = 200_000;
  private static final int LOG_BYTES_PER_STEP = 320_000;
  private static final StoreOptions OPTIONS =
      StoreOptions.DEFAULTS.withSnapshotInterval(1_000_000, Duration.ofDays(1));

  @TempDir Path directory;
  private final List<Digest> roots = new ArrayList<>();
  private FileChainStore store;

  @BeforeEach
  void openStore() throws IOException {
    store = FileChainStore.open(directory, CHAIN_ID, OPTIONS);
  }

  @AfterEach
  void closeStore() throws IOException {
    store.close();
  }

  @Test
  void savesChangesUntilTheLogHasGrownByFourSnapshots() throws IOException {
    offerStates(11);
    store.close();
    openStore();
    assertLoadedState(10);
    offerStates(10);

    assertThat(listFiles("snapshot")).hasSize(1);
    assertThat(listFiles("changes")).hasSize(20).allMatch(path -> path.toFile().length() < 10_000);

    offerStates(1);
    assertThat(listFiles("snapshot")).hasSize(2);

    offerStates(21);
    assertThat(listFiles("snapshot")).hasSize(2);
    assertThat(listFiles("changes")).hasSize(20);
    try (var reader = FileChainStore.openReadOnly(directory, null)) {
      assertThat(reader.loadSnapshot().snapshot().getStateRoot()).isEqualTo(roots.getLast());
    }
  }

  @Test
  void savesChangesBetweenTheSnapshotsOfAStateThatIsSmallBesideTheInterval() throws IOException {
    store.close();
    store =
        FileChainStore.open(
            directory, CHAIN_ID, OPTIONS.withSnapshotInterval(8_000_000, Duration.ofDays(1)));
    for (int step = 0; step < 5; step++) {
      store.putDocument("padding", new byte[2_200_000]);
      offerStates(1);
    }

    assertThat(listFiles("changes")).hasSize(3);
    assertThat(listFiles("snapshot")).hasSize(2);
  }

  @Test
  void continuesFromTheStateBeforeACorruptFileOfChanges() throws IOException {
    offerStates(5);
    Path path = listFiles("changes").get(2);
    flipBit(path, Files.size(path) - 10);

    assertLoadedState(2);
    assertThat(path).doesNotExist();
    assertThat(store.getMetrics().getCorruptionCount()).isOne();
    offerStates(2);
  }

  @Test
  void usesTheOlderSnapshotAndItsChangesIfTheNewerOneIsCorrupt() throws IOException {
    offerStates(24);
    flipBit(listFiles("snapshot").getLast(), 100_000);

    assertLoadedState(20);
    offerStates(2);
  }

  @Test
  void savesAWholeSnapshotAfterAScrubHasDeletedChangesAndAfterAReset() throws IOException {
    offerStates(3);
    flipBit(listFiles("changes").getFirst(), 10);
    store.replaceCorruptSnapshots();
    offerStates(1);
    List<Path> afterScrub = listFiles("snapshot");
    assertThat(afterScrub).hasSize(2);

    store.resetToCheckpoint(computeId(createBlock(0)), createBlock(0), MerkleFrontier.EMPTY);
    offerStates(1);
    assertThat(listFiles("snapshot")).hasSize(2).startsWith(afterScrub.getLast());
  }

  @Test
  void deletesTheChangesOfALostPartOfTheLog() throws IOException {
    offerStates(5);
    store.close();
    flipBit(TestData.getSegmentPath(directory, 0), 7 * LOG_BYTES_PER_STEP / 2);
    openStore();

    assertLoadedState(2);
    assertThat(listFiles("changes")).hasSize(2);
  }

  @Test
  void preloadsOnlyAStateThatIsIntactAndWithinTheLog() throws IOException {
    offerStates(5);
    store.close();
    store = FileChainStore.openWithState(directory, CHAIN_ID, OPTIONS);
    assertLoadedState(4);

    store.close();
    Path corruptPath = listFiles("changes").getLast();
    flipBit(corruptPath, Files.size(corruptPath) - 10);
    store = FileChainStore.openWithState(directory, CHAIN_ID, OPTIONS);
    assertLoadedState(3);
    assertThat(corruptPath).doesNotExist();

    store.close();
    flipBit(TestData.getSegmentPath(directory, 0), 7 * LOG_BYTES_PER_STEP / 2);
    store = FileChainStore.openWithState(directory, CHAIN_ID, OPTIONS);
    assertLoadedState(2);
  }

  /** Each state has one more account than the last. */
  @Test
  void savesAStateAfterManyEntriesThatTookLittleOfTheLog() throws IOException {
    Ledger ledger = TestData.createLedger(10);
    List<Long> savedHeights = new ArrayList<>();
    for (long entryCount : new long[] {0, 5_000, 10_000, 15_000}) {
      store.putDocument("padding", new byte[1]);
      ledger.skipBalancedBlocks(ledger.getHeight() + 1, _ -> entryCount, height -> height);
      LedgerSnapshot snapshot = ledger.takeSnapshot();
      var statement =
          Statement.forAttestation(
              0, new BlockId(ledger.getHeight(), Digest.ZERO), snapshot.getStateRoot());
      store.offerSnapshot(TestData.createCertificate(statement), snapshot);
      savedHeights.add(store.loadSnapshot().snapshot().getHeight());
    }

    assertThat(savedHeights).containsExactly(1L, 1L, 3L, 3L);
  }

  private void offerStates(int count) {
    for (int step = 0; step < count; step++) {
      store.putDocument("padding", new byte[LOG_BYTES_PER_STEP]);
      LedgerSnapshot snapshot = TestData.createSnapshot(ACCOUNT_COUNT + roots.size());
      var statement =
          Statement.forAttestation(
              0, new BlockId(roots.size(), Digest.ZERO), snapshot.getStateRoot());
      roots.add(snapshot.getStateRoot());
      store.offerSnapshot(TestData.createCertificate(statement), snapshot);
      assertLoadedState(roots.size() - 1);
    }
  }

  private void assertLoadedState(int index) {
    CertifiedSnapshot loaded = store.loadSnapshot();
    assertThat(loaded.snapshot().getStateRoot()).isEqualTo(roots.get(index));
    assertThat(loaded.hasCertifiedRoot()).isTrue();
  }

  private List<Path> listFiles(String suffix) throws IOException {
    return Disk.listFiles(directory.resolve("snapshots"), ".*\\." + suffix);
  }
}

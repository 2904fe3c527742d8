package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.CHAIN_ID;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.Backup;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.PaymentIndexBuild;
import org.zinnia.storage.StoreOptions;
import org.zinnia.storage.TestData;
import org.zinnia.storage.archive.ArchiveLocation;
import org.zinnia.storage.disk.Disk;

/** The payment index as a part of a data directory. */
@Timeout(300)
class StoredPaymentIndexTest {
  private static final int BLOCK_COUNT = 40;
  private static final int LEGACY_BLOCK_COUNT = 20;
  private static final int BLOCK_SIZE = 10;
  private static final StoreOptions OPTIONS = StoreOptions.DEFAULTS.withSegmentBytes(8000);

  @TempDir Path directory;
  private final List<FullBlock> blocks = new ArrayList<>();
  private Path data;

  @BeforeEach
  void createBlocks() {
    data = directory.resolve("data");
    for (int height = 0; height < BLOCK_COUNT; height++) {
      blocks.add(
          PaymentBlocks.createBlock(
              height == 0 ? null : blocks.getLast().getHeader(),
              List.of(
                  PaymentBlocks.createBatch(
                      (long) height * BLOCK_SIZE, BLOCK_SIZE, height < LEGACY_BLOCK_COUNT))));
    }
  }

  @Test
  void isCompleteAtOnceAfterAStartWithoutTheArchivedBlocks() throws IOException {
    Path archive = directory.resolve("archive");
    StoreOptions options = OPTIONS.withArchive(new ArchiveLocation.Directory(archive));
    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      commitBlocks(store, 0, BLOCK_COUNT);
      assertThat(store.archiveSegments(2)).isPositive();
    }
    for (Path path : Disk.listFiles(archive, ".*\\.log")) {
      Files.write(path, new byte[0]);
    }

    try (var store = FileChainStore.open(data, CHAIN_ID, options)) {
      assertPayments(store, BLOCK_COUNT);
    }
  }

  @Test
  void keepsPaymentIdsOutOfTheSequenceIndex() throws IOException {
    try (var store = openStore(data)) {
      commitBlocks(store, 0, BLOCK_COUNT);

      assertThat(store.findEntryHeight(Ids.createGatewayId(15, 1), 15)).isEqualTo(1);
      assertThat(
              store.findEntryHeight(
                  Ids.createGatewayId(PaymentBlocks.getBank(300), 1),
                  PaymentBlocks.getWord(300, 1) & Long.MAX_VALUE))
          .isEqualTo(-1);
    }
  }

  @Test
  void followsARollbackAcrossARestart() throws IOException {
    try (var store = openStore(data)) {
      commitBlocks(store, 0, BLOCK_COUNT);
      store.getPayments().awaitIdle();
      store.rollBack(7);
      assertPayments(store, 8);
    }
    try (var store = openStore(data)) {
      assertPayments(store, 8);
      commitBlocks(store, 8, BLOCK_COUNT);
      assertPayments(store, BLOCK_COUNT);
    }
  }

  @Test
  void isIncompleteAfterAResetUntilTheBackfillJoinsTheOldChain() throws IOException {
    try (var store = openStore(data)) {
      commitBlocks(store, 0, 25);
      MerkleFrontier history = MerkleFrontier.EMPTY;
      for (int height = 0; height < 30; height++) {
        history = history.appendLeaf(getId(height).hashHistoryLeaf());
      }
      store.resetToCheckpoint(getId(30), blocks.get(30), history);
      commitBlocks(store, 31, BLOCK_COUNT);
      store.getPayments().awaitIdle();
      assertThat(store.getPaymentIndex().getStatus().lowestHeight()).isEqualTo(30);
      assertThat(findPayment(store, PaymentKey.Kind.REFERENCE, 0))
          .isInstanceOf(StoreRead.Unavailable.class);

      for (int height = 29; !store.joinReplacedChain(getId(height)); height--) {
        store.backfillBlock(getId(height), blocks.get(height));
      }

      while (store.getPaymentIndex().getStatus().lowestHeight() > 0) {
        Thread.onSpinWait();
      }
      assertPayments(store, BLOCK_COUNT);
    }
  }

  @Test
  void isPartOfBackupsAndClones() throws IOException {
    Path backup = directory.resolve("backup");
    try (var store = openStore(data)) {
      commitBlocks(store, 0, BLOCK_COUNT);
      store.getPayments().awaitIdle();
      store.sync();
      Backup.create(data, null, backup);
      Backup.cloneDirectory(data, directory.resolve("clone"));
    }
    Backup.verify(backup);
    Backup.restore(backup, directory.resolve("restored"), null, 1);

    for (String name : List.of("backup", "clone", "restored")) {
      try (var store = FileChainStore.openReadOnly(directory.resolve(name))) {
        assertThat(store.getPayments().getUsage().runCount()).isPositive();
        assertPayments(store, BLOCK_COUNT);
      }
    }
    Path run = RunFiles.listFiles(backup.resolve("payments")).getFirst();
    TestData.flipBit(run, 20);
    assertThatThrownBy(() -> Backup.verify(backup)).hasMessageContaining(run.toString());
    Files.delete(run);
    assertThatThrownBy(() -> Backup.verify(backup)).hasMessageContaining("MANIFEST");
  }

  @Test
  void isRepairedByAScrub() throws IOException {
    try (var store = openStore(data)) {
      commitBlocks(store, 0, BLOCK_COUNT);
      store.getPayments().awaitIdle();
      Path run = RunFiles.listFiles(data.resolve("payments")).getFirst();
      TestData.flipBit(run, 20);

      var check = store.createScrubber().listChecks().get(data.relativize(run).toString());
      assertThatThrownBy(check::run).hasMessageContaining("is corrupt");

      store.getPayments().awaitIdle();
      assertThat(run).doesNotExist();
      assertPayments(store, BLOCK_COUNT);
    }
  }

  @Test
  void failsTheStoreIfItsDirectoryIsLostAndIsRebuiltAtTheNextStart() throws IOException {
    try (var store = openStore(data)) {
      commitBlocks(store, 0, BLOCK_COUNT);
      store.sync();
      store.getPayments().awaitIdle();
      Files.move(data.resolve("payments"), directory.resolve("lost"));

      assertThat(findPayment(store, PaymentKey.Kind.REFERENCE, 0))
          .isInstanceOf(StoreRead.Unavailable.class);
      store.getPayments().awaitIdle();

      assertThatThrownBy(store::sync).hasMessageContaining("must be reopened");
    }
    try (var store = openStore(data)) {
      store.getPaymentIndex().forgetPayments(0);
      store.getPayments().awaitIdle();
      assertPayments(store, BLOCK_COUNT);
    }
  }

  @Test
  void isBuiltForADirectoryOfAnEarlierRelease() throws IOException {
    try (var store = openStore(data)) {
      commitBlocks(store, 0, LEGACY_BLOCK_COUNT);
      assertThatThrownBy(() -> PaymentIndexBuild.buildIndex(data, null))
          .hasMessageContaining("locked");
    }
    for (Path path : RunFiles.listFiles(data.resolve("payments"))) {
      Files.delete(path);
    }
    String format = "zinnia-data 3 " + CHAIN_ID.toHex();
    Files.writeString(data.resolve("FORMAT"), format);

    var expected =
        new PaymentIndexBuild.Result(0, LEGACY_BLOCK_COUNT - 1, LEGACY_BLOCK_COUNT * BLOCK_SIZE);
    assertThat(PaymentIndexBuild.buildIndex(data, null)).isEqualTo(expected);
    List<Path> runs = RunFiles.listFiles(data.resolve("payments"));
    assertThat(PaymentIndexBuild.buildIndex(data, null)).isEqualTo(expected);

    assertThat(data.resolve("FORMAT")).hasContent(format);
    try (var store = openStore(data)) {
      assertThat(runs).isNotEmpty().isEqualTo(RunFiles.listFiles(data.resolve("payments")));
      commitBlocks(store, LEGACY_BLOCK_COUNT, BLOCK_COUNT);
      assertPayments(store, BLOCK_COUNT);
    }
  }

  private BlockId getId(int height) {
    return blocks.get(height).getHeader().computeId();
  }

  private void commitBlocks(FileChainStore store, int firstHeight, int endHeight) {
    for (int height = firstHeight; height < endHeight; height++) {
      store.commitBlock(getId(height), blocks.get(height));
    }
  }

  private static FileChainStore openStore(Path root) throws IOException {
    return FileChainStore.open(root, CHAIN_ID, OPTIONS);
  }

  private static void assertPayments(FileChainStore store, int committedCount) {
    for (int number = 0; number < BLOCK_COUNT * BLOCK_SIZE; number++) {
      int height = number / BLOCK_SIZE;
      var expected = height < committedCount ? new LogPosition(height, number % BLOCK_SIZE) : null;
      assertThat(findPayment(store, PaymentKey.Kind.REFERENCE, number).getIfPresent())
          .isEqualTo(expected);
      assertThat(findPayment(store, PaymentKey.Kind.ID, number).getIfPresent())
          .isEqualTo(height < LEGACY_BLOCK_COUNT ? null : expected);
    }
    List<PaymentKey> keys =
        LongStream.range(0, 2 * BLOCK_COUNT * BLOCK_SIZE)
            .mapToObj(
                number ->
                    createKey(PaymentKey.Kind.ID, number * 7 % (BLOCK_COUNT * BLOCK_SIZE + 1)))
            .toList();
    var index = store.getPaymentIndex();
    assertThat(index.findPayments(keys, 0, Long.MAX_VALUE))
        .isEqualTo(keys.stream().map(key -> index.findPayment(key, 0, Long.MAX_VALUE)).toList());
  }

  private static StoreRead<LogPosition> findPayment(
      FileChainStore store, PaymentKey.Kind kind, long number) {
    return store.getPaymentIndex().findPayment(createKey(kind, number), 0, Long.MAX_VALUE);
  }

  private static PaymentKey createKey(PaymentKey.Kind kind, long number) {
    return new PaymentKey(
        kind,
        PaymentBlocks.getBank(number),
        PaymentBlocks.getWord(number, 2 * kind.ordinal()),
        PaymentBlocks.getWord(number, 2 * kind.ordinal() + 1));
  }
}

package org.zinnia.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.storage.TestData.CHAIN_ID;
import static org.zinnia.storage.TestData.assertChain;
import static org.zinnia.storage.TestData.commitBlocks;
import static org.zinnia.storage.TestData.getSegmentPath;
import static org.zinnia.storage.TestData.getTipHeight;
import static org.zinnia.storage.TestData.listFiles;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.storage.signer.FileSignerStore;

/** Cuts the power after each acknowledged write, and loses everything that no sync has covered. */
class PowerLossTest {
  @TempDir Path directory;

  @Test
  void keepsEachSignerStateWhoseWriteReturned() throws IOException {
    Path root = directory.resolve("signer");
    var cache = new PageCache(root, directory.resolve("links"));
    try (var store = FileSignerStore.open(root, cache)) {
      for (byte number = 0; number < 4; number++) {
        store.writeAndSync(new byte[] {number});
        try (var survivor =
            FileSignerStore.open(cache.copyDurableFiles(directory.resolve("copy" + number)))) {
          assertThat(survivor.load()).containsExactly(number);
        }
      }
    }
  }

  @Test
  void keepsEachBlockWhoseSyncReturned() throws IOException {
    Path root = directory.resolve("data");
    var cache = new PageCache(root, directory.resolve("links"));
    var options = StoreOptions.DEFAULTS.withSegmentBytes(2000).withFaultInjector(cache);
    for (int start = 0; start < 3; start++) {
      try (var store = FileChainStore.open(root, CHAIN_ID, options)) {
        for (int round = 0; round < 6; round++) {
          commitBlocks(store, 2);
          store.sync();
          long height = getTipHeight(store);
          try (var survivor =
              FileChainStore.open(
                  cache.copyDurableFiles(directory.resolve("copy" + height)), CHAIN_ID)) {
            assertChain(survivor, height);
            assertThat(survivor.getMetrics().getCorruptionCount()).isZero();
          }
        }
      }
    }
    assertThat(listFiles(root.resolve("log"))).hasSizeGreaterThan(4);
  }

  /** Shows that the model loses data, without which the other tests could not fail. */
  @Test
  void losesChangesThatWereNotSynced() throws IOException {
    Path root = directory.resolve("data");
    var cache = new PageCache(root, directory.resolve("links"));
    try (var store =
        FileChainStore.open(root, CHAIN_ID, StoreOptions.DEFAULTS.withFaultInjector(cache))) {
      commitBlocks(store, 1);
      store.sync();
      Files.write(getSegmentPath(root, 0), new byte[0]);
      Files.write(root.resolve("unsynced"), new byte[1]);
      Path copy = cache.copyDurableFiles(directory.resolve("copy"));
      assertThat(copy.resolve("unsynced")).doesNotExist();
      assertThat(getSegmentPath(copy, 0)).isNotEmptyFile();
    }
  }
}

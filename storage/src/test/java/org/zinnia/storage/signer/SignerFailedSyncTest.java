package org.zinnia.storage.signer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.storage.disk.FaultInjector;

class SignerFailedSyncTest {
  private static final byte[] OLD_STATE = {1};
  private static final byte[] SYNCED_STATE = {2};
  private static final byte[] UNSYNCED_STATE = {3};

  @TempDir Path directory;

  /**
   * Without O_DIRECT, Linux keeps the pages of a failed sync in its cache, marked clean. The store
   * is reopened on that cache, and the power fails after one sector of its first write.
   */
  @Test
  void keepsTheLastSyncedStateAfterAFailedSyncAndATornWrite() throws IOException {
    Path file = directory.resolve(FileSignerStore.FILE_NAME);
    var isFailing = new AtomicBoolean();
    FileSignerStore.create(directory, OLD_STATE);
    byte[] diskContent;
    try (var store =
        FileSignerStore.open(
            directory,
            (operation, _) -> {
              if (isFailing.get() && operation == FaultInjector.FileOperation.SYNC) {
                throw new IOException("Input/output error");
              }
            })) {
      store.writeAndSync(SYNCED_STATE);
      diskContent = Files.readAllBytes(file);
      isFailing.set(true);
      assertThatThrownBy(() -> store.writeAndSync(UNSYNCED_STATE))
          .isInstanceOf(UncheckedIOException.class);
    }
    byte[] cachedContent = Files.readAllBytes(file);

    var hasWritten = new AtomicBoolean();
    var writtenContent = new AtomicReference<byte[]>();
    FileSignerStore.open(
            directory,
            (operation, _) -> {
              if (operation == FaultInjector.FileOperation.WRITE) {
                hasWritten.set(true);
              } else if (hasWritten.get()) {
                writtenContent.compareAndSet(null, Files.readAllBytes(file));
              }
            })
        .close();
    int changedOffset = Arrays.mismatch(cachedContent, writtenContent.get());
    if (changedOffset >= 0) {
      int sectorOffset = changedOffset - changedOffset % SignerSlot.SECTOR_BYTES;
      System.arraycopy(
          writtenContent.get(), sectorOffset, diskContent, sectorOffset, SignerSlot.SECTOR_BYTES);
    }
    Files.write(file, diskContent);

    try (var store = FileSignerStore.open(directory)) {
      assertThat(store.load()).isNotEqualTo(OLD_STATE);
    }
  }
}

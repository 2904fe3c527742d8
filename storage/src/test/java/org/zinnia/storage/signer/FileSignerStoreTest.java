package org.zinnia.storage.signer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.storage.TestData.failOperation;
import static org.zinnia.storage.TestData.flipBit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FileSignerStoreTest {
  private static final int SECTOR_BYTES = SignerSlot.SECTOR_BYTES;

  @TempDir Path directory;

  @Test
  void loadsLastWriteAndNeverReplacesState() throws IOException {
    FileSignerStore.create(directory, createState(10));
    assertThat(loadState()).isEqualTo(createState(10));
    for (int length : new int[] {0, 100_000, 491, 3928, 3929, SignerSlot.MAXIMUM_STATE_BYTES, 5}) {
      writeState(createState(length));
      assertThat(loadState()).isEqualTo(createState(length));
    }
    assertThatThrownBy(() -> FileSignerStore.create(directory, new byte[1]))
        .hasMessageContaining("already exists");
    assertThatThrownBy(() -> writeState(new byte[SignerSlot.MAXIMUM_STATE_BYTES + 1]))
        .hasMessageContaining("exceeds");
    try (var store = FileSignerStore.open(directory)) {
      assertThat(store.load()).isEqualTo(createState(5));
      assertThatThrownBy(this::loadState).hasMessageContaining("is locked");
    }
  }

  @Test
  void loadsPreviousStateAfterTornWrite() throws IOException {
    FileSignerStore.create(directory, createState(1));
    Random random = new Random(1);
    for (int round = 0; round < 40; round++) {
      byte[] previousState = createState(random.nextInt(20_000));
      byte[] before;
      try (var store = FileSignerStore.open(directory)) {
        store.writeAndSync(previousState);
        before = Files.readAllBytes(getPath());
        store.writeAndSync(createState(20_000 - previousState.length));
      }
      byte[] torn = Files.readAllBytes(getPath());
      List<Integer> offsets = findChangedSectors(before, torn);
      Collections.shuffle(offsets, random);
      for (int offset : offsets.subList(0, 1 + random.nextInt(offsets.size()))) {
        System.arraycopy(before, offset, torn, offset, SECTOR_BYTES);
      }
      Files.write(getPath(), torn);
      assertThat(loadState()).isEqualTo(previousState);
    }
  }

  @Test
  void loadsNullAfterCorruptionOfLastWriteOnly() throws IOException {
    FileSignerStore.create(directory, createState(1));
    byte[] before;
    try (var store = FileSignerStore.open(directory)) {
      store.writeAndSync(createState(6000));
      before = Files.readAllBytes(getPath());
      store.writeAndSync(createState(5000));
    }
    byte[] after = Files.readAllBytes(getPath());
    List<Integer> offsets = findChangedSectors(before, after);
    for (int offset : offsets) {
      flipBit(getPath(), offset + offset / SECTOR_BYTES % 16 * 34L);
      assertThat(loadState()).isNull();
      Files.write(getPath(), after);
      flipBit(getPath(), offset ^ SignerSlot.SLOT_BYTES);
      assertThat(loadState()).isEqualTo(createState(5000));
      Files.write(getPath(), after);
    }
    Files.write(getPath(), Arrays.copyOf(after, SignerSlot.SLOT_BYTES));
    assertThat(loadState()).isNull();
    Arrays.fill(after, offsets.getFirst(), offsets.getLast() + SECTOR_BYTES, (byte) 0);
    Files.write(getPath(), after);
    assertThat(loadState()).isNull();
    writeState(createState(7));
    assertThat(loadState()).isEqualTo(createState(7));
  }

  @Test
  void refusesWritesAfterFailureOfEachOperation() throws IOException {
    assertThat(loadState()).isNull();
    var operationCount = new AtomicInteger();
    for (int index = 0; operationCount.getAndSet(0) >= index; index++) {
      writeState(createState(1));
      try (var store = FileSignerStore.open(directory, failOperation(index, operationCount))) {
        try {
          store.writeAndSync(createState(2));
        } catch (UncheckedIOException _) {
          assertThatThrownBy(() -> store.writeAndSync(createState(3)))
              .hasMessageContaining("must be reopened");
        }
      } catch (IOException exception) {
        assertThat(exception).hasMessageContaining("No space left");
      }
      assertThat(loadState()).isIn(createState(1), createState(2));
    }
    assertThat(loadState()).isEqualTo(createState(2));
  }

  private static List<Integer> findChangedSectors(byte[] before, byte[] after) {
    List<Integer> offsets = new ArrayList<>();
    for (int offset = 0; offset < before.length; offset += SECTOR_BYTES) {
      if (!Arrays.equals(
          before, offset, offset + SECTOR_BYTES, after, offset, offset + SECTOR_BYTES)) {
        offsets.add(offset);
      }
    }
    return offsets;
  }

  private static byte[] createState(int length) {
    byte[] state = new byte[length];
    new Random(length).nextBytes(state);
    return state;
  }

  private Path getPath() {
    return directory.resolve(FileSignerStore.FILE_NAME);
  }

  private byte[] loadState() throws IOException {
    try (var store = FileSignerStore.open(directory)) {
      return store.load();
    }
  }

  private void writeState(byte[] state) throws IOException {
    try (var store = FileSignerStore.open(directory)) {
      store.writeAndSync(state);
    }
  }
}

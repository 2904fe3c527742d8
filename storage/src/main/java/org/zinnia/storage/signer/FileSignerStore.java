package org.zinnia.storage.signer;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.file.DirectoryLock;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;
import org.zinnia.storage.disk.FaultInjector;
import org.zinnia.storage.disk.StorageMetrics;

/**
 * The signer state of one replica key. It never yields an older state than one whose {@link
 * #writeAndSync} returned. Writes alternate between two preallocated slots, so they need no free
 * space and no metadata update.
 */
public final class FileSignerStore implements Closeable {
  static final String FILE_NAME = "signer.state";
  private static final Logger LOGGER = LoggerFactory.getLogger(FileSignerStore.class);

  private final Path path;
  private final Disk disk;
  private final DirectoryLock lock;
  private final FailureLatch failures;
  private ByteBuffer buffer = Disk.allocateAlignedBuffer(Disk.PAGE_BYTES);
  private Disk.@Nullable OpenFile file;
  private byte @Nullable [] state;
  private long generation;
  private boolean isClosed;

  private FileSignerStore(Path directory, FaultInjector faultInjector) throws IOException {
    path = directory.resolve(FILE_NAME);
    disk = new Disk(faultInjector);
    failures = new FailureLatch(directory);
    disk.createDirectory(directory);
    lock = DirectoryLock.acquireLock(directory);
  }

  /** Creates the state of a new key, and leaves it closed. Refuses to replace an existing state. */
  public static void create(Path directory, byte[] initialState) throws IOException {
    try (FileSignerStore store = new FileSignerStore(directory, FaultInjector.NONE)) {
      if (Files.exists(store.path)) {
        throw new FileAlreadyExistsException(
            store.path.toString(), null, "signer state already exists");
      }
      store.writeState(initialState);
    }
  }

  /** Locks the directory, which is created if it is missing. */
  public static FileSignerStore open(Path directory) throws IOException {
    return open(directory, FaultInjector.NONE);
  }

  public static FileSignerStore open(Path directory, FaultInjector faultInjector)
      throws IOException {
    FileSignerStore store = new FileSignerStore(directory, faultInjector);
    try {
      store.recoverState();
      return store;
    } catch (IOException | RuntimeException exception) {
      store.close();
      throw exception;
    }
  }

  /** Returns null if the state is absent, or if corruption may hide a completed write. */
  public synchronized byte @Nullable [] load() {
    return state == null ? null : state.clone();
  }

  /** After a failure, this and every later call throw {@link UncheckedIOException}. */
  public synchronized void writeAndSync(byte[] nextState) {
    if (isClosed) {
      throw new IllegalStateException("signer store " + path + " is closed");
    }
    long startNanos = System.nanoTime();
    failures.runTask(() -> writeState(nextState));
    getMetrics().recordSync(startNanos);
  }

  public StorageMetrics getMetrics() {
    return disk.getMetrics();
  }

  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    try (lock) {
      if (file != null) {
        file.close();
      }
    }
  }

  private void recoverState() throws IOException {
    if (!Files.exists(path)) {
      return;
    }
    disk.syncPath(path);
    disk.syncPath(path.resolveSibling("."));
    byte[] content = disk.readFile(path, 2 * SignerSlot.SLOT_BYTES);
    SignerSlot even = SignerSlot.decodeSlot(content, SignerSlot.getSlotOffset(0));
    SignerSlot odd = SignerSlot.decodeSlot(content, SignerSlot.getSlotOffset(1));
    SignerSlot current = even.isCurrent(odd) ? even : odd.isCurrent(even) ? odd : null;
    if (current == null) {
      getMetrics().corruptionCount.increment();
      LOGGER.error("signer state {} is corrupt; the replica continues as if it had none", path);
      return;
    }
    generation = current.generation();
    file = disk.openAligned(path);
    byte[] loadedState = Objects.requireNonNull(current.state());
    // The loaded slot may exist only in the page cache, after a failed sync. The other slot then
    // holds
    // the last durable state, and must not be overwritten before this one is durable.
    writeSlot(file, generation, loadedState);
    writeState(loadedState);
  }

  private void writeState(byte[] nextState) throws IOException {
    if (file == null) {
      createFile(nextState);
    } else {
      writeSlot(file, generation + 1, nextState);
    }
    generation++;
    state = nextState.clone();
  }

  private void writeSlot(Disk.OpenFile output, long slotGeneration, byte[] content)
      throws IOException {
    byte[] sectors = SignerSlot.encodeState(slotGeneration, content);
    if (buffer.capacity() < sectors.length) {
      buffer = Disk.allocateAlignedBuffer(2 * sectors.length);
    }
    output.writeBytes(buffer.clear().put(sectors).flip(), SignerSlot.getSlotOffset(slotGeneration));
    output.syncData();
  }

  /**
   * Writes generations 0 and 1, both with {@code initialState}. Unused sectors get valid checksums
   * too, so that an incomplete first write to them is recognized as torn.
   */
  private void createFile(byte[] initialState) throws IOException {
    disk.replaceFile(
        path,
        output -> {
          for (int slot = 0; slot < 2; slot++) {
            byte[] content = SignerSlot.encodeState(slot, new byte[SignerSlot.MAXIMUM_STATE_BYTES]);
            byte[] sectors = SignerSlot.encodeState(slot, initialState);
            System.arraycopy(sectors, 0, content, 0, sectors.length);
            output.write(content);
          }
        });
    file = disk.openAligned(path);
  }
}

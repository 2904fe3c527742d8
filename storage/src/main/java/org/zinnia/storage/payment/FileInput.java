package org.zinnia.storage.payment;

import java.io.Closeable;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.zinnia.storage.disk.Disk;

/**
 * An open file. Damage throws {@link CorruptRunException}. A denied permission or a limit of the
 * process throws another exception, and is no reason to discard the file.
 */
record FileInput(Disk disk, Path path, RandomAccessFile file) implements Closeable {
  static FileInput open(Disk disk, Path path) throws IOException {
    try {
      return new FileInput(disk, path, Disk.openForReading(path));
    } catch (NoSuchFileException | Disk.DefectiveFileException _) {
      throw new CorruptRunException(path, 0);
    }
  }

  long getLength() throws IOException {
    return file.length();
  }

  void readBytes(long fileOffset, byte[] bytes, int length) throws CorruptRunException {
    requireIntact(
        fileOffset >= 0 && disk.tryReadBytes(path, file, fileOffset, bytes, 0, length), fileOffset);
  }

  byte[] readBytes(long fileOffset, int length) throws CorruptRunException {
    byte[] bytes = new byte[length];
    readBytes(fileOffset, bytes, length);
    return bytes;
  }

  void requireIntact(boolean isIntact, long fileOffset) throws CorruptRunException {
    if (!isIntact) {
      throw new CorruptRunException(path, fileOffset);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}

package org.zinnia.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/** Fails each read of one 4 KiB range of one file, until that file is replaced. */
record BadSector(Path path, Object inode, long sectorOffset) implements FaultInjector {
  /** The link keeps the inode number from being used again. */
  static BadSector create(Path path, long sectorOffset, Path link) throws IOException {
    return new BadSector(path, readInode(Files.createLink(link, path)), sectorOffset);
  }

  @Override
  public void checkOperation(FileOperation operation, Path otherPath) {}

  @Override
  public void checkRead(Path readPath, long offset, int length) throws IOException {
    if (readPath.equals(path)
        && offset < sectorOffset + Disk.PAGE_BYTES
        && offset + length > sectorOffset
        && readInode(path).equals(inode)) {
      throw new IOException("Input/output error");
    }
  }

  private static Object readInode(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }
}

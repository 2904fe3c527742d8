package org.zinnia.storage.disk;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.zinnia.protocol.hash.Digest;

/** The layout of a data directory, and the file that names its format version and chain. */
public record DataDirectory(Path root) {
  /** The version in a segment, a snapshot and a table. */
  public static final int FORMAT_VERSION = 1;

  /**
   * The version in the {@code FORMAT} file. Version 2 can have compact blocks, sequence files and
   * object references, which a reader of version 1 would take for damage. Version 3 can have blocks
   * and snapshots of rule version 3, and versions 4 and 5 those of the same rule version.
   */
  public static final int DIRECTORY_VERSION = 5;

  /**
   * The version until a replica opens the directory. A command of this release can then prepare it
   * for a node that still runs release 0.4.0, which refuses a later version.
   */
  public static final int PREPARED_DIRECTORY_VERSION = 4;

  private static final int FIRST_DIRECTORY_VERSION = 1;
  private static final String FORMAT_NAME = "zinnia-data";

  public Path getFormatFile() {
    return root.resolve("FORMAT");
  }

  public Path getLogDirectory() {
    return root.resolve("log");
  }

  public Path getIndexDirectory() {
    return root.resolve("index");
  }

  public Path getSnapshotDirectory() {
    return root.resolve("snapshots");
  }

  /** Exists once it has a file. A backup omits it. */
  public Path getBalanceDirectory() {
    return root.resolve("balances");
  }

  /** The payment index prepares it under a lock of its own. */
  public Path getPaymentDirectory() {
    return root.resolve("payments");
  }

  /** Holds the intermediate tables while one index table is rebuilt. */
  public Path getRebuildDirectory() {
    return root.resolve("rebuild");
  }

  public void deleteRebuildDirectory() throws IOException {
    for (Path path : Disk.listFiles(getRebuildDirectory(), ".*")) {
      Files.delete(path);
    }
    Files.deleteIfExists(getRebuildDirectory());
  }

  /** Exists only in a backup. */
  public Path getManifestFile() {
    return root.resolve("MANIFEST");
  }

  Path getReserveFile() {
    return root.resolve("reserve");
  }

  public List<Path> listSubdirectories() {
    return List.of(getLogDirectory(), getIndexDirectory(), getSnapshotDirectory());
  }

  /** Creates what is missing, and refuses a directory of another chain or format version. */
  public void prepareLayout(Disk disk, Digest chainId) throws IOException {
    if (Files.exists(getManifestFile())) {
      throw new IOException(root + " is a backup; restore it to a data directory first");
    }
    if (!Files.exists(getFormatFile())) {
      if (!Disk.listFiles(getLogDirectory(), ".*").isEmpty()) {
        throw new IOException("data directory " + root + " has a log but no FORMAT file");
      }
      writeFormatFile(disk, chainId, PREPARED_DIRECTORY_VERSION);
    }
    Digest storedChainId = readChainId();
    if (!storedChainId.equals(chainId)) {
      throw new IOException(
          "data directory %s belongs to chain id %s, but the genesis has chain id %s"
              .formatted(root, storedChainId.toHex(), chainId.toHex()));
    }
    Files.deleteIfExists(root.resolve("reserve.tmp"));
    deleteRebuildDirectory();
    for (Path directory : listSubdirectories()) {
      disk.createDirectory(directory);
      Disk.deleteTemporaryFiles(directory);
    }
  }

  public void writeFormatFile(Disk disk, Digest chainId, int version) throws IOException {
    String line = FORMAT_NAME + " " + version + " " + chainId.toHex() + "\n";
    disk.replaceFile(
        getFormatFile(), output -> output.write(line.getBytes(StandardCharsets.US_ASCII)));
  }

  /** Call this before the first write. It needs free space. */
  public void upgradeFormatFile(Disk disk, int version) throws IOException {
    if (readVersion() < version) {
      writeFormatFile(disk, readChainId(), version);
    }
  }

  public int readVersion() throws IOException {
    return Integer.parseInt(readFormatFields()[1]);
  }

  public Digest readChainId() throws IOException {
    return Digest.fromHex(readFormatFields()[2]);
  }

  private String[] readFormatFields() throws IOException {
    if (!Files.exists(getFormatFile())) {
      throw new IOException(root + " is not a data directory: it has no FORMAT file");
    }
    String[] fields =
        Files.readString(getFormatFile(), StandardCharsets.ISO_8859_1).strip().split(" ", -1);
    boolean hasFormatName = fields.length >= 2 && fields[0].equals(FORMAT_NAME);
    if (hasFormatName
        && IntStream.rangeClosed(FIRST_DIRECTORY_VERSION, DIRECTORY_VERSION)
            .mapToObj(Integer::toString)
            .noneMatch(fields[1]::equals)) {
      throw new IOException(
          "data directory %s has format version %s, expected %d to %d"
              .formatted(root, fields[1], FIRST_DIRECTORY_VERSION, DIRECTORY_VERSION));
    }
    if (!hasFormatName || fields.length != 3 || !fields[2].matches("[0-9a-f]{64}")) {
      throw new IOException(getFormatFile() + " is malformed");
    }
    return fields;
  }

  /**
   * Releases the reserve if the disk lacks the space to open the log. Otherwise creates it, unless
   * that would take more than half of the remaining space.
   */
  public void prepareReserve(Disk disk, long reserveBytes, int segmentBytes) throws IOException {
    long availableBytes = disk.getFreeBytes(root) - 2L * segmentBytes;
    if (availableBytes < 0
        || (Files.exists(getReserveFile()) && Files.size(getReserveFile()) != reserveBytes)) {
      Files.deleteIfExists(getReserveFile());
    }
    if (reserveBytes > 0 && availableBytes / 2 >= reserveBytes && !Files.exists(getReserveFile())) {
      // Random content, because a compressing file system allocates nothing for zeros.
      byte[] content = new byte[1 << 20];
      ThreadLocalRandom.current().nextBytes(content);
      disk.replaceFile(
          getReserveFile(),
          output -> {
            for (long remainingBytes = reserveBytes;
                remainingBytes > 0;
                remainingBytes -= content.length) {
              output.write(content, 0, (int) Math.min(content.length, remainingBytes));
            }
          });
    }
  }
}

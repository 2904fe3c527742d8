package org.zinnia.client;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;

/**
 * The newest order of a gateway that this host has seen. It is kept outside the database, so that
 * it shows a lost commit also after a restart.
 *
 * <p>The file has a version byte, the order's sequence number, its nonce and the CRC-32C of those,
 * in big-endian order.
 */
final class LastOrderFile {
  private static final byte FORMAT_VERSION = 1;
  private static final int CHECKSUM_OFFSET = 1 + 2 * Long.BYTES;
  private static final int FILE_LENGTH = CHECKSUM_OFFSET + Integer.BYTES;

  private final String pathPrefix;
  private final Path file;
  private OrderTable.@Nullable RowId row;

  /** The newest order of each other gateway that this relay has seen. Only in memory. */
  private final Map<Integer, OrderTable.RowId> otherRows = new HashMap<>();

  LastOrderFile(Path epochsFile, Digest chainId, int gatewayId) throws IOException {
    pathPrefix = epochsFile + ".last-order-" + chainId.toHex().substring(0, 16) + "-";
    file = Path.of(pathPrefix + gatewayId);
    MoreFiles.createParentDirectories(file);
    row = readRow(file);
  }

  /**
   * Returns the order that the relay of {@code gatewayId} has stored for the same epochs file.
   * Throws {@link UnavailableException} if that file is unreadable or damaged, so that this relay
   * retries.
   */
  OrderTable.@Nullable RowId readOtherFile(int gatewayId) {
    Path otherFile = Path.of(pathPrefix + gatewayId);
    try {
      return readRow(otherFile);
    } catch (InvalidDataException exception) {
      throw new UnavailableException(Caller.describeFailure(exception));
    } catch (IOException exception) {
      throw new UnavailableException("cannot read " + otherFile + ": " + exception);
    }
  }

  OrderTable.@Nullable RowId getOtherRow(int gatewayId) {
    return otherRows.get(gatewayId);
  }

  /** Returns the gateways that have a {@link #getOtherRow}, by ascending id. */
  List<Integer> listUsedGatewayIds() {
    return otherRows.keySet().stream().sorted().toList();
  }

  void setOtherRow(int gatewayId, OrderTable.RowId newRow) {
    otherRows.put(gatewayId, newRow);
  }

  OrderTable.@Nullable RowId getRow() {
    return row;
  }

  /** Returns the number after the recorded order's. No order from it on may be sent yet. */
  long getNextSequence() {
    return row == null ? 0 : row.sequence() + 1;
  }

  /** Throws {@link UnavailableException} unless {@code newRow} is on disk. */
  void storeRow(OrderTable.RowId newRow) {
    ByteBuffer content = ByteBuffer.allocate(FILE_LENGTH);
    content.put(FORMAT_VERSION).putLong(newRow.sequence()).putLong(newRow.nonce());
    content.putInt(computeChecksum(content));
    try {
      DurableFiles.replaceFile(file, content.array());
    } catch (IOException exception) {
      throw new UnavailableException("cannot write " + file + ": " + exception);
    }
    row = newRow;
  }

  private static OrderTable.@Nullable RowId readRow(Path file) throws IOException {
    if (Files.notExists(file)) {
      return null;
    }
    ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
    InvalidDataException.require(
        content.remaining() == FILE_LENGTH
            && content.get() == FORMAT_VERSION
            && content.getInt(CHECKSUM_OFFSET) == computeChecksum(content),
        "%s is damaged or not of format version %d; delete it if the database has lost no commit",
        file,
        FORMAT_VERSION);
    return new OrderTable.RowId(content.getLong(), content.getLong());
  }

  private static int computeChecksum(ByteBuffer content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.array(), 0, CHECKSUM_OFFSET);
    return (int) checksum.getValue();
  }
}

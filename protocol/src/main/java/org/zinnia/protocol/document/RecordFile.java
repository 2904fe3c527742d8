package org.zinnia.protocol.document;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;

/** A file of the epoch records from epoch 0. It is untrusted, and is verified as it is read. */
public record RecordFile(Path path) implements RecordSource {
  private static final byte[] HEADER =
      "zinnia-epoch-records 1\n".getBytes(StandardCharsets.US_ASCII);

  /** Returns the file that readers of {@code anchorFile} use by default. */
  public static RecordFile ofAnchor(Path anchorFile) {
    return new RecordFile(Path.of(anchorFile + ".records"));
  }

  public static byte[] formatRecords(EpochHistory history) {
    ByteWriter writer =
        new ByteWriter()
            .writeBytes(HEADER)
            .write(history.getChainId())
            .writeInt(history.getEpoch());
    history.getRecords().forEach(record -> writer.writeSizedBytes(record.encode()));
    return writer.toBytes();
  }

  /** Creates the file, or atomically replaces a records file. */
  public void writeRecords(EpochHistory history) throws IOException {
    Path target =
        DurableFiles.resolveOutput(
            path, "records", HEADER.length, content -> Arrays.equals(content, HEADER));
    DurableFiles.replaceFile(target, formatRecords(history));
  }

  /** Reads all records, also those after {@code recordCount}. */
  @Override
  public EpochHistory loadHistory(EpochHistory anchor, int recordCount) {
    EpochHistory history = readHistory(anchor, recordCount);
    try {
      return anchor.mergeHistory(history);
    } catch (InvalidDataException exception) {
      throw new MissingRecordsException(
          "the trust anchor contradicts the valid epoch records in %s: %s. Do not use it before you have compared its fingerprint with other banks"
              .formatted(path, exception.getMessage()));
    }
  }

  private EpochHistory readHistory(EpochHistory anchor, int recordCount) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      InvalidDataException.require(
          Arrays.equals(input.readNBytes(HEADER.length), HEADER), "it is not a records file");
      Digest chainId = ByteReader.decode(readBytes(input, Digest.LENGTH), Digest::read);
      InvalidDataException.require(
          chainId.equals(anchor.getChainId()), "it is of chain %s", chainId.toHex());
      int storedCount = input.readInt();
      InvalidDataException.require(
          storedCount >= Math.max(recordCount, anchor.getFirstEpoch()),
          "it ends at epoch %d",
          storedCount);
      EpochHistory history = anchor.getPrefix(0);
      while (history.getEpoch() < storedCount) {
        byte[] encoded = readBytes(input, input.readInt());
        history = history.appendRecord(ByteReader.decode(encoded, EpochRecord::read));
      }
      InvalidDataException.require(input.read() < 0, "it has trailing bytes");
      return history;
    } catch (NoSuchFileException exception) {
      throw createError(recordCount, "it does not exist");
    } catch (EOFException exception) {
      throw createError(recordCount, "it is truncated");
    } catch (IOException exception) {
      throw createError(recordCount, exception.toString());
    } catch (InvalidDataException exception) {
      throw createError(recordCount, String.valueOf(exception.getMessage()));
    }
  }

  private MissingRecordsException createError(int recordCount, String cause) {
    return new MissingRecordsException(
        "%sthe records file %s is unusable: %s. Write it with 'zinnia trust records %s --genesis FILE'"
            .formatted(
                recordCount == 0
                    ? ""
                    : "the epoch records before epoch %d are required, but ".formatted(recordCount),
                path,
                cause,
                path));
  }

  private static byte[] readBytes(InputStream input, int length) throws IOException {
    InvalidDataException.require(
        length >= 0 && length <= Documents.MAXIMUM_LENGTH,
        "length=%d of a record is outside 0..%d",
        length,
        Documents.MAXIMUM_LENGTH);
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw new EOFException();
    }
    return bytes;
  }
}

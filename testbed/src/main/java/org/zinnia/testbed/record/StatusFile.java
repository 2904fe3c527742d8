package org.zinnia.testbed.record;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;

/**
 * One replica's samples, of fixed length, across all its restarts. A torn last sample is ignored,
 * and so is one in which a power loss has left zeros.
 */
public record StatusFile(Path file) {
  public void appendSample(StatusSample sample) throws IOException {
    try (RandomAccessFile output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(output.length() / StatusSample.LENGTH * StatusSample.LENGTH);
      output.write(sample.encode());
    }
  }

  public List<StatusSample> readSamples() throws IOException {
    byte[] bytes = Files.exists(file) ? Files.readAllBytes(file) : new byte[0];
    return IntStream.range(0, bytes.length / StatusSample.LENGTH)
        .map(index -> index * StatusSample.LENGTH)
        .mapToObj(offset -> Arrays.copyOfRange(bytes, offset, offset + StatusSample.LENGTH))
        .map(StatusFile::decodeIfIntact)
        .filter(Objects::nonNull)
        .toList();
  }

  public @Nullable StatusSample readLastSample() throws IOException {
    if (!Files.exists(file)) {
      return null;
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      byte[] bytes = new byte[StatusSample.LENGTH];
      StatusSample sample = null;
      for (long index = input.length() / bytes.length - 1; index >= 0 && sample == null; index--) {
        input.seek(index * bytes.length);
        input.readFully(bytes);
        sample = decodeIfIntact(bytes);
      }
      return sample;
    }
  }

  /** An intact sample starts with a version and ends with a CPU time, neither of which is zero. */
  private static @Nullable StatusSample decodeIfIntact(byte[] bytes) {
    StatusSample sample = bytes[0] == 0 ? null : ByteReader.decode(bytes, StatusSample::read);
    return sample == null || sample.usage().cpuMicros() == 0 ? null : sample;
  }
}

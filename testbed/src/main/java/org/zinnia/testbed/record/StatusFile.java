package org.zinnia.testbed.record;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;

/**
 * One replica's samples, of fixed length, across all its restarts. A torn last sample is ignored.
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
    ByteReader reader = new ByteReader(ByteBuffer.wrap(bytes));
    return Stream.generate(() -> StatusSample.read(reader))
        .limit(bytes.length / StatusSample.LENGTH)
        .toList();
  }

  public @Nullable StatusSample readLastSample() throws IOException {
    long sampleCount = Files.exists(file) ? Files.size(file) / StatusSample.LENGTH : 0;
    if (sampleCount == 0) {
      return null;
    }
    try (RandomAccessFile input = new RandomAccessFile(file.toFile(), "r")) {
      byte[] bytes = new byte[StatusSample.LENGTH];
      input.seek((sampleCount - 1) * StatusSample.LENGTH);
      input.readFully(bytes);
      return ByteReader.decode(bytes, StatusSample::read);
    }
  }
}

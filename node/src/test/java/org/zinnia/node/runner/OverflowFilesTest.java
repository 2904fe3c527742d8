package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OverflowFilesTest {
  @TempDir Path directory;

  @Test
  void keepsBuffersOfAnySizeApartAndLeavesNoFile() {
    var files = new OverflowFiles(directory);
    int[] sizes = {1, 4096, 4101, 3 << 20, 3 << 20, (5 << 20) + 1, 7};
    List<byte[]> contents =
        IntStream.range(0, sizes.length)
            .mapToObj(
                index -> {
                  byte[] bytes = new byte[sizes[index]];
                  Arrays.fill(bytes, (byte) (index + 1));
                  return bytes;
                })
            .toList();

    List<ByteBuffer> buffers =
        contents.stream().map(bytes -> files.allocateBuffer(bytes.length).put(0, bytes)).toList();

    assertThat(buffers).isEqualTo(contents.stream().map(ByteBuffer::wrap).toList());
    assertThat(buffers).allMatch(ByteBuffer::isDirect);
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void throwsIfItCannotCreateAFile() {
    var files = new OverflowFiles(directory.resolve("missing"));

    assertThatThrownBy(() -> files.allocateBuffer(4096)).isInstanceOf(OverflowFileException.class);
    assertThat(files.pollFailure()).isTrue();
  }
}

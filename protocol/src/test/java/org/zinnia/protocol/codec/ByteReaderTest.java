package org.zinnia.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.nio.ByteBuffer;
import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

class ByteReaderTest {
  @Property
  void readsWhatTheWriterWrote(
      @ForAll int number, @ForAll long longNumber, @ForAll boolean flag, @ForAll byte[] bytes) {
    ByteWriter writer = new ByteWriter(1);
    writer.writeInt(number).writeSizedBytes(bytes).writeLong(longNumber).writeBoolean(flag);
    ByteReader reader = new ByteReader(writer.toBuffer());

    assertThat(reader.readInt()).isEqualTo(number);
    assertThat(reader.readSizedBytes("bytes", bytes.length)).isEqualTo(bytes);
    assertThat(reader.readLong()).isEqualTo(longNumber);
    assertThat(reader.readBoolean()).isEqualTo(flag);
  }

  @Test
  void rejectsValuesOutsideTheirRange() {
    assertRejected(() -> createReader("02").readBoolean(), "boolean=2");
    assertRejected(() -> createReader("02").readEnum(Instance.values()), "enum code=2");
    assertRejected(() -> createReader("7fffffff").readEpoch(), "epoch=");
    assertRejected(() -> createReader("4000000000000000").readCounter("view"), "view=");
    assertRejected(() -> createReader("ffffffffffffffff").readCounter("view"), "view=-1");
    assertRejected(() -> createReader("02").readVersion("sample", 1), "version 2, expected 1");
    assertRejected(() -> BankSet.readBank(createReader("80")), "bank=128");
  }

  @Test
  void rejectsALengthAboveTheInputBeforeAllocating() {
    assertRejected(
        () -> createReader("7fffffff").readSizedBytes("data", Integer.MAX_VALUE), "truncated");
    assertRejected(
        () -> createReader("7fffffff").readList("list", Integer.MAX_VALUE, Digest::read),
        "truncated");
  }

  @ParameterizedTest
  @ValueSource(strings = {"00000002c080", "00000003eda080", "00000001ff"})
  void rejectsOverlongAndInvalidUtf8(String hex) {
    assertRejected(() -> createReader(hex).readString("name", 10), "name is not UTF-8");
  }

  private static ByteReader createReader(String hex) {
    return new ByteReader(ByteBuffer.wrap(HexFormat.of().parseHex(hex)));
  }
}

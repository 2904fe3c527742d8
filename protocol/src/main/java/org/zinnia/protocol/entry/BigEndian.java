package org.zinnia.protocol.entry;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads and writes integers at any offset of a batch's arrays. */
final class BigEndian {
  private static final VarHandle INT_VIEW =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private BigEndian() {}

  static int getInt(byte[] bytes, int offset) {
    return (int) INT_VIEW.get(bytes, offset);
  }

  static long getLong(byte[] bytes, int offset) {
    return (long) LONG_VIEW.get(bytes, offset);
  }

  static void setInt(byte[] bytes, int offset, int value) {
    INT_VIEW.set(bytes, offset, value);
  }

  static void setLong(byte[] bytes, int offset, long value) {
    LONG_VIEW.set(bytes, offset, value);
  }
}

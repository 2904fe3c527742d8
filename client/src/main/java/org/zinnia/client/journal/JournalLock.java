package org.zinnia.client.journal;

import static org.zinnia.client.journal.ForeignApi.ARENA;
import static org.zinnia.client.journal.ForeignApi.AS_BYTE_BUFFER;
import static org.zinnia.client.journal.ForeignApi.MEMORY_SEGMENT;
import static org.zinnia.client.journal.ForeignApi.getConstant;
import static org.zinnia.client.journal.ForeignApi.getMethod;
import static org.zinnia.client.journal.ForeignApi.getType;
import static org.zinnia.client.journal.ForeignApi.invokeMethod;

import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;

/**
 * An exclusive open file description lock; see fcntl(2). The lock of {@code FileChannel} ends when
 * the process closes any descriptor of the file, as an application's backup does. This one does
 * not, and the two kinds exclude each other. The kernel releases it when the process exits.
 */
final class JournalLock implements Closeable {
  // From fcntl.h of Linux and of macOS. They are the same on x86_64 and aarch64.
  private static final boolean IS_MAC_OS = System.getProperty("os.name").startsWith("Mac");
  private static final int O_WRONLY = 1;
  private static final int O_CLOEXEC = IS_MAC_OS ? 0x1000000 : 0x80000;
  private static final int F_OFD_SETLK = IS_MAC_OS ? 90 : 37;
  private static final short F_WRLCK = (short) (IS_MAC_OS ? 3 : 1);
  private static final short F_UNLCK = 2;
  private static final int FLOCK_LENGTH = 32;
  private static final int FLOCK_TYPE_OFFSET = IS_MAC_OS ? 20 : 0;

  private static final MethodHandle OPEN = linkFunction("open", 2, "ADDRESS", "JAVA_INT");
  private static final MethodHandle FCNTL =
      linkFunction("fcntl", 2, "JAVA_INT", "JAVA_INT", "ADDRESS");
  private static final MethodHandle CLOSE = linkFunction("close", -1, "JAVA_INT");

  private int descriptor;

  private JournalLock(int descriptor) {
    this.descriptor = descriptor;
  }

  /** Creates {@code file} if needed. Throws if any client, also of this process, has locked it. */
  static JournalLock acquireLock(Path file) throws IOException {
    Files.newByteChannel(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    byte[] name = (file + "\0").getBytes(Charset.forName(System.getProperty("native.encoding")));
    int descriptor = callFunction(OPEN, copyToNativeMemory(name), O_WRONLY | O_CLOEXEC);
    if (descriptor < 0) {
      throw new IOException("cannot open " + file);
    }
    JournalLock lock = new JournalLock(descriptor);
    if (!lock.setLockType(F_WRLCK)) {
      lock.close();
      throw new IOException(
          "directory %s is locked by another client; stop it first".formatted(file.getParent()));
    }
    return lock;
  }

  /** Unlocks first, because a child process shares the descriptor between its fork and exec. */
  @Override
  public void close() {
    if (descriptor >= 0) {
      setLockType(F_UNLCK);
      callFunction(CLOSE, descriptor);
      descriptor = -1;
    }
  }

  /** The other fields of struct flock are 0, which selects the whole file. */
  private boolean setLockType(short type) {
    ByteBuffer flock = ByteBuffer.allocate(FLOCK_LENGTH).order(ByteOrder.nativeOrder());
    Object argument = copyToNativeMemory(flock.putShort(FLOCK_TYPE_OFFSET, type).array());
    return callFunction(FCNTL, descriptor, F_OFD_SETLK, argument) == 0;
  }

  private static Object copyToNativeMemory(byte[] bytes) {
    Object segment =
        invokeMethod(
            getMethod(ARENA, "allocate", long.class, long.class),
            invokeMethod(getMethod(ARENA, "ofAuto"), null),
            (long) bytes.length,
            (long) Long.BYTES);
    ((ByteBuffer) invokeMethod(AS_BYTE_BUFFER, segment)).put(bytes);
    return segment;
  }

  private static int callFunction(MethodHandle function, Object... arguments) {
    return (int)
        invokeMethod(
            getMethod(MethodHandle.class, "invokeWithArguments", Object[].class),
            function,
            (Object) arguments);
  }

  /**
   * Links a function of the C library that returns an int.
   *
   * @param firstVariadicIndex negative if the function is not variadic
   * @param layoutNames the constant of {@code ValueLayout} for each parameter
   */
  private static MethodHandle linkFunction(
      String name, int firstVariadicIndex, String... layoutNames) {
    Class<?> linkerType = getType("Linker");
    Class<?> optionType = getType("Linker$Option");
    Class<?> layoutType = getType("MemoryLayout");
    Class<?> signatureType = getType("FunctionDescriptor");
    Object layouts = Array.newInstance(layoutType, layoutNames.length);
    for (int index = 0; index < layoutNames.length; index++) {
      Array.set(layouts, index, getConstant(getType("ValueLayout"), layoutNames[index]));
    }
    Object options = Array.newInstance(optionType, firstVariadicIndex < 0 ? 0 : 1);
    if (firstVariadicIndex >= 0) {
      Array.set(
          options,
          0,
          invokeMethod(
              getMethod(optionType, "firstVariadicArg", int.class), null, firstVariadicIndex));
    }
    Object signature =
        invokeMethod(
            getMethod(signatureType, "of", layoutType, layouts.getClass()),
            null,
            getConstant(getType("ValueLayout"), "JAVA_INT"),
            layouts);
    Object linker = invokeMethod(getMethod(linkerType, "nativeLinker"), null);
    Object lookup = invokeMethod(getMethod(linkerType, "defaultLookup"), linker);
    Optional<?> address =
        (Optional<?>)
            invokeMethod(getMethod(getType("SymbolLookup"), "find", String.class), lookup, name);
    return (MethodHandle)
        invokeMethod(
            getMethod(
                linkerType, "downcallHandle", MEMORY_SEGMENT, signatureType, options.getClass()),
            linker,
            address.orElseThrow(),
            signature,
            options);
  }
}

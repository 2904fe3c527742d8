package org.zinnia.pkcs11;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The functions of one PKCS#11 module, for a 64-bit Unix, where CK_ULONG and pointers have 8 bytes.
 * Thread-safe, but a session must have one user at a time.
 */
final class Cryptoki {
  private static final long OS_LOCKING_OK = 2;
  private static final long SERIAL_SESSION = 4;
  private static final long USER_TYPE = 1;
  private static final long EDDSA_MECHANISM = 0x1057;
  private static final int TOKEN_INFO_BYTES = 208;
  private static final int MAXIMUM_SLOT_COUNT = 4096;
  private static final int MAXIMUM_VALUE_BYTES = 256;

  private static final Map<Path, Cryptoki> MODULES = new HashMap<>();

  /** A function with its index in CK_FUNCTION_LIST. */
  private enum Function {
    C_Initialize(0),
    C_Finalize(1),
    C_GetSlotList(4),
    C_GetTokenInfo(6),
    C_OpenSession(12),
    C_CloseSession(13),
    C_Login(18),
    C_GetAttributeValue(24),
    C_FindObjectsInit(26),
    C_FindObjects(27),
    C_FindObjectsFinal(28),
    C_SignInit(42),
    C_Sign(43);

    final int index;

    Function(int index) {
      this.index = index;
    }
  }

  record Attribute(long type, byte[] value) {
    static Attribute ofNumber(long type, long number) {
      return new Attribute(type, MemorySegment.ofArray(new long[] {number}).toArray(JAVA_BYTE));
    }
  }

  final ModuleLifecycle lifecycle;
  final TokenAuthenticator authenticator = new TokenAuthenticator(this);

  private final MemorySegment functionList;
  private final Map<Function, MethodHandle> handles = new ConcurrentHashMap<>();

  private Cryptoki(Path path) throws IOException {
    MemorySegment entryPoint =
        SymbolLookup.libraryLookup(path, Arena.global())
            .find("C_GetFunctionList")
            .orElseThrow(() -> new IllegalArgumentException(path + " is not a PKCS#11 module"));
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment result = arena.allocate(ADDRESS);
      invokeHandle("C_GetFunctionList", linkFunction(entryPoint, 1), result.address());
      functionList = result.get(ADDRESS, 0).reinterpret((Function.C_Sign.index + 2L) * Long.BYTES);
    }
    lifecycle = new ModuleLifecycle(this);
  }

  /** A module stays loaded for the life of the process. */
  static synchronized Cryptoki loadModule(Path path) throws IOException {
    Cryptoki module = MODULES.get(path);
    if (module == null) {
      module = new Cryptoki(path);
      MODULES.put(path, module);
    }
    return module;
  }

  /** Returns false if the module is already initialized. */
  boolean initializeModule() throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment options = arena.allocateFrom(JAVA_LONG, 0, 0, 0, 0, OS_LOCKING_OK, 0);
      return callAccepting(
          CryptokiException.ALREADY_INITIALIZED, Function.C_Initialize, options.address());
    }
  }

  void finalizeModule() {
    try {
      callFunction(Function.C_Finalize, 0);
    } catch (CryptokiException _) {
      // The last initialization may have failed. The next one reports a cause that persists.
    }
  }

  /** Returns the slots that hold a token. */
  long[] listSlots() throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment slots = arena.allocate(JAVA_LONG, MAXIMUM_SLOT_COUNT);
      MemorySegment count = arena.allocateFrom(JAVA_LONG, MAXIMUM_SLOT_COUNT);
      callFunction(Function.C_GetSlotList, 1, slots.address(), count.address());
      return slots.asSlice(0, count.get(JAVA_LONG, 0) * Long.BYTES).toArray(JAVA_LONG);
    }
  }

  /** Returns the token's identifiers under their names in RFC 7512. */
  Map<String, String> describeToken(long slot) throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment info = arena.allocate(TOKEN_INFO_BYTES, Long.BYTES);
      callFunction(Function.C_GetTokenInfo, slot, info.address());
      return Map.of(
          "token", readPaddedText(info.asSlice(0, 32)),
          "manufacturer", readPaddedText(info.asSlice(32, 32)),
          "model", readPaddedText(info.asSlice(64, 16)),
          "serial", readPaddedText(info.asSlice(80, 16)),
          "slot-id", Long.toUnsignedString(slot));
    }
  }

  long openSession(long slot) throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment session = arena.allocate(JAVA_LONG);
      callFunction(Function.C_OpenSession, slot, SERIAL_SESSION, 0, 0, session.address());
      return session.get(JAVA_LONG, 0);
    }
  }

  void closeSession(long session) {
    try {
      callFunction(Function.C_CloseSession, session);
    } catch (CryptokiException _) {
      // The device has already dropped the session.
    }
  }

  /** One login covers all sessions of this process with the token. */
  void logIn(long session, byte[] pin) throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment bytes = arena.allocateFrom(JAVA_BYTE, pin);
      callAccepting(
          CryptokiException.USER_ALREADY_LOGGED_IN,
          Function.C_Login,
          session,
          USER_TYPE,
          bytes.address(),
          pin.length);
    }
  }

  /** Returns at most two of the objects that have all of {@code attributes}. */
  long[] findObjects(long session, List<Attribute> attributes) throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment template = arena.allocate(JAVA_LONG, 3L * attributes.size());
      long index = 0;
      for (Attribute attribute : attributes) {
        template.setAtIndex(JAVA_LONG, index++, attribute.type());
        template.setAtIndex(ADDRESS, index++, arena.allocateFrom(JAVA_BYTE, attribute.value()));
        template.setAtIndex(JAVA_LONG, index++, attribute.value().length);
      }
      MemorySegment objects = arena.allocate(JAVA_LONG, 2);
      MemorySegment count = arena.allocate(JAVA_LONG);
      callFunction(Function.C_FindObjectsInit, session, template.address(), attributes.size());
      callFunction(Function.C_FindObjects, session, objects.address(), 2, count.address());
      callFunction(Function.C_FindObjectsFinal, session);
      return objects.asSlice(0, count.get(JAVA_LONG, 0) * Long.BYTES).toArray(JAVA_LONG);
    }
  }

  byte[] readAttribute(long session, long object, long type) throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(MAXIMUM_VALUE_BYTES);
      MemorySegment template =
          arena.allocateFrom(JAVA_LONG, type, value.address(), value.byteSize());
      callFunction(Function.C_GetAttributeValue, session, object, template.address(), 1);
      return value.asSlice(0, template.getAtIndex(JAVA_LONG, 2)).toArray(JAVA_BYTE);
    }
  }

  /** Signs with pure EdDSA. */
  byte[] signMessage(long session, long key, byte[] message) throws CryptokiException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment mechanism = arena.allocateFrom(JAVA_LONG, EDDSA_MECHANISM, 0, 0);
      MemorySegment input = arena.allocateFrom(JAVA_BYTE, message);
      MemorySegment output = arena.allocate(MAXIMUM_VALUE_BYTES);
      MemorySegment length = arena.allocateFrom(JAVA_LONG, output.byteSize());
      callFunction(Function.C_SignInit, session, mechanism.address(), key);
      callFunction(
          Function.C_Sign,
          session,
          input.address(),
          message.length,
          output.address(),
          length.address());
      return output.asSlice(0, length.get(JAVA_LONG, 0)).toArray(JAVA_BYTE);
    }
  }

  /** Returns false if the function returned {@code acceptedCode}. */
  private boolean callAccepting(long acceptedCode, Function function, long... arguments)
      throws CryptokiException {
    try {
      callFunction(function, arguments);
      return true;
    } catch (CryptokiException exception) {
      if (exception.getReturnCode() != acceptedCode) {
        throw exception;
      }
      return false;
    }
  }

  private void callFunction(Function function, long... arguments) throws CryptokiException {
    // The list starts with a version, which is padded to the size of a pointer.
    MethodHandle handle =
        handles.computeIfAbsent(
            function,
            _ ->
                linkFunction(
                    functionList.getAtIndex(ADDRESS, function.index + 1L), arguments.length));
    invokeHandle(function.name(), handle, arguments);
  }

  /** Returns a handle that takes the arguments as one long[]. */
  private static MethodHandle linkFunction(MemorySegment address, int argumentCount) {
    MemoryLayout[] layouts = new MemoryLayout[argumentCount];
    Arrays.fill(layouts, JAVA_LONG);
    return Linker.nativeLinker()
        .downcallHandle(address, FunctionDescriptor.of(JAVA_LONG, layouts))
        .asSpreader(long[].class, argumentCount);
  }

  private static void invokeHandle(String name, MethodHandle handle, long... arguments)
      throws CryptokiException {
    long returnCode;
    try {
      returnCode = (long) handle.invokeExact(arguments);
    } catch (Throwable failure) {
      throw new IllegalStateException("cannot call PKCS#11 function " + name, failure);
    }
    if (returnCode != 0) {
      throw new CryptokiException(name, returnCode);
    }
  }

  private static String readPaddedText(MemorySegment field) {
    return new String(field.toArray(JAVA_BYTE), StandardCharsets.UTF_8).replaceFirst("[ \0]+$", "");
  }
}

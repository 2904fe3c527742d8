package org.zinnia.client.journal;

import com.google.common.base.Throwables;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;

/**
 * {@code java.lang.foreign} is a preview in Java 21, with the same methods as later. Reflection
 * reaches it there without {@code --enable-preview}.
 */
final class ForeignApi {
  static final Class<?> ARENA = getType("Arena");
  static final Class<?> MEMORY_SEGMENT = getType("MemorySegment");
  static final Method AS_BYTE_BUFFER = getMethod(MEMORY_SEGMENT, "asByteBuffer");

  private ForeignApi() {}

  static Class<?> getType(String simpleName) {
    try {
      return Class.forName("java.lang.foreign." + simpleName);
    } catch (ClassNotFoundException exception) {
      throw new LinkageError("java.lang.foreign is not available", exception);
    }
  }

  static Method getMethod(Class<?> type, String name, Class<?>... parameterTypes) {
    try {
      return type.getMethod(name, parameterTypes);
    } catch (NoSuchMethodException exception) {
      throw new LinkageError(type.getName() + " has no method " + name, exception);
    }
  }

  static Object getConstant(Class<?> type, String name) {
    try {
      return type.getField(name).get(null);
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError(type.getName() + " has no constant " + name, exception);
    }
  }

  static Object invokeMethod(Method method, @Nullable Object target, Object... arguments) {
    try {
      return method.invoke(target, arguments);
    } catch (InvocationTargetException exception) {
      Throwables.throwIfUnchecked(exception.getTargetException());
      throw new IllegalStateException(method.getName() + " failed", exception.getTargetException());
    } catch (IllegalAccessException exception) {
      throw new LinkageError("cannot call " + method, exception);
    }
  }
}

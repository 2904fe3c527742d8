package org.zinnia.ledger;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;

/**
 * Loads copies of the project's and fastutil's classes that count their work: one step for each
 * branch, return and copied array element. The JDK's collections count through their calls of
 * {@code equals} and {@code compareTo}. The count does not depend on the machine or its load.
 */
public final class StepCounter extends ClassLoader {
  private static final ClassDesc COUNTER = ClassDesc.of(StepCounter.class.getName());
  private static final ThreadLocal<long[]> STEP_COUNT = ThreadLocal.withInitial(() -> new long[1]);

  private final ClassFile classFile =
      ClassFile.of(
          ClassFile.ClassHierarchyResolverOption.of(
              ClassHierarchyResolver.ofClassLoading(getParent())));

  public StepCounter() {
    super(StepCounter.class.getClassLoader());
  }

  /** Returns the steps of the calling thread so far. */
  public static long getStepCount() {
    return STEP_COUNT.get()[0];
  }

  public static void countStep() {
    STEP_COUNT.get()[0]++;
  }

  public static void copyArray(
      Object source, int sourceIndex, Object target, int targetIndex, int length) {
    STEP_COUNT.get()[0] += length;
    System.arraycopy(source, sourceIndex, target, targetIndex, length);
  }

  @Override
  protected synchronized Class<?> loadClass(String name, boolean resolve)
      throws ClassNotFoundException {
    if (name.equals(StepCounter.class.getName())
        || !(name.startsWith("org.zinnia.") || name.startsWith("it.unimi."))) {
      return super.loadClass(name, resolve);
    }
    Class<?> loaded = findLoadedClass(name);
    if (loaded != null) {
      return loaded;
    }
    try (InputStream input = getResourceAsStream(name.replace('.', '/') + ".class")) {
      byte[] bytes =
          classFile.transformClass(
              classFile.parse(input.readAllBytes()),
              ClassTransform.transformingMethodBodies(StepCounter::addCounting));
      return defineClass(name, bytes, 0, bytes.length);
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  private static void addCounting(CodeBuilder code, CodeElement element) {
    if (element instanceof BranchInstruction || element instanceof ReturnInstruction) {
      code.invokestatic(COUNTER, "countStep", ConstantDescs.MTD_void);
    }
    if (element instanceof InvokeInstruction call && call.name().equalsString("arraycopy")) {
      code.invokestatic(COUNTER, "copyArray", call.typeSymbol());
    } else {
      code.with(element);
    }
  }
}

package org.zinnia.testing;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Inverts the result of a test with {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    requireFailure(
        invocation, invocationContext.getExecutable().getAnnotation(ExpectedFailure.class).value());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> invocationContext,
      ExtensionContext extensionContext) {
    interceptTestMethod(invocation, invocationContext, extensionContext);
  }

  static void requireFailure(Invocation<@Nullable Void> invocation, String expectedMessage) {
    try {
      invocation.proceed();
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        String message = cause.getMessage();
        if (message != null && message.contains(expectedMessage)) {
          return;
        }
      }
      throw new AssertionError(
          "the test failed without the expected message \"" + expectedMessage + "\"", failure);
    }
    throw new AssertionError(
        "the test passed; remove @ExpectedFailure and its row in docs/known-issues.md");
  }
}

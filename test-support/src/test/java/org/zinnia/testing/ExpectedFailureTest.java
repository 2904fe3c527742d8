package org.zinnia.testing;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.testing.ExpectedFailureExtension.requireFailure;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExpectedFailureTest {
  @Test
  @ExpectedFailure("paid twice")
  void acceptsTheStatedFailure() {
    throw new AssertionError("order 7 was paid twice");
  }

  @ParameterizedTest
  @ValueSource(strings = "order 7 was paid twice")
  @ExpectedFailure("paid twice")
  void acceptsTheStatedCauseInAParameterizedTest(String message) {
    throw new IllegalStateException("the run failed", new AssertionError(message));
  }

  @Test
  void rejectsAnotherFailure() {
    assertThatThrownBy(
            () ->
                requireFailure(
                    () -> {
                      throw new IllegalStateException("port in use");
                    },
                    "paid twice"))
        .hasMessageContaining("without the expected message")
        .hasRootCauseMessage("port in use");
  }

  @Test
  void rejectsAPassingTest() {
    assertThatThrownBy(() -> requireFailure(() -> null, "paid twice"))
        .hasMessageContaining("the test passed");
  }
}

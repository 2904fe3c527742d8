package org.zinnia.cli.http;

import io.netty.util.concurrent.EventExecutor;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * A complete, authorized request.
 *
 * @param pathParameter the decoded path segment in braces, or empty if the route has none
 * @param mediaType in lower case and without parameters; empty without a Content-Type
 * @param loop the connection's event loop
 * @param disconnection completes on {@code loop} if the caller disconnects before the response
 * @param isAbandoned whether the caller has disconnected or the gateway is stopping
 */
record Request(
    String pathParameter,
    Map<String, String> query,
    String mediaType,
    byte[] body,
    MemoryBudget.Reservation memory,
    EventExecutor loop,
    CompletableFuture<Void> disconnection,
    BooleanSupplier isAbandoned) {
  /** Below the usual timeouts of load balancers. */
  private static final int DEFAULT_TIMEOUT_SECONDS = 20;

  private static final int MAXIMUM_TIMEOUT_SECONDS = 300;

  @Nullable String findParameter(String name) {
    return query.get(name);
  }

  /** The first of {@code choices} is the default. */
  String getChoice(String name, String... choices) {
    String value = query.getOrDefault(name, choices[0]);
    InvalidDataException.require(
        List.of(choices).contains(value),
        "parameter %s is \"%s\"; expected one of %s",
        name,
        value,
        List.of(choices));
    return value;
  }

  boolean getFlag(String name) {
    return getChoice(name, "false", "true").equals("true");
  }

  long getInteger(String name, long maximum, long defaultValue) {
    String value = query.get(name);
    if (value == null) {
      return defaultValue;
    }
    InvalidDataException.require(
        value.matches("[0-9]{1,18}") && Long.parseLong(value) <= maximum,
        "parameter %s is \"%s\"; expected a whole number from 0 to %d",
        name,
        value,
        maximum);
    return Long.parseLong(value);
  }

  /** Reads the parameters wait and timeout. */
  WaitOptions getWaitOptions() {
    return new WaitOptions(
        getChoice("wait", "final", "saved").equals("final")
            ? SubmissionResult.Finality.FINAL
            : SubmissionResult.Finality.SAVED,
        (int) getInteger("timeout", MAXIMUM_TIMEOUT_SECONDS, DEFAULT_TIMEOUT_SECONDS));
  }
}

package org.zinnia.promises.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Transfer;
import tools.jackson.databind.JsonNode;

/** Reads the JSON that the commands print. */
final class JsonResults {
  private JsonResults() {}

  /** Returns null if {@code result} has no known outcome. */
  static @Nullable Execution parseExecution(int bank, JsonNode result) {
    String outcome = result.path("outcome").asString("UNKNOWN");
    if (outcome.equals("UNKNOWN")) {
      return null;
    }
    JsonNode operation = result.required("operation");
    return new Execution(
        bank + "/" + result.required("id").asString(),
        operation.has("amount") ? parseTransfer(operation) : null,
        outcome.equals("REJECTED") ? result.required("reason").asString() : outcome,
        result.required("epoch").asInt(),
        result.required("height").asLong(),
        null,
        result.required("finality").asString().equals("FINAL"),
        null);
  }

  /** {@code result} is one account, or has a list of them. */
  static Event.Balances parseBalances(long requestId, JsonNode result) {
    Map<String, Long> balances = new TreeMap<>();
    for (JsonNode account : result.has("accounts") ? result.get("accounts") : List.of(result)) {
      balances.put(account.required("account").asString(), account.required("balance").asLong());
    }
    return new Event.Balances(
        requestId,
        balances,
        result.required("epoch").asInt(),
        result.required("height").asLong(),
        result.required("stale").asBoolean(),
        "");
  }

  private static Transfer parseTransfer(JsonNode operation) {
    return new Transfer(
        operation.required("debit_account").asString(),
        operation.required("credit_account").asString(),
        operation.required("amount").asLong(),
        operation.required("reference").asString(),
        operation.hasNonNull("not_after_millis")
            ? operation.get("not_after_millis").asLong()
            : null);
  }
}

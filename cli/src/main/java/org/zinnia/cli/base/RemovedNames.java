package org.zinnia.cli.base;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The commands and options of 'zinnia transfer' that payment ids have replaced. */
final class RemovedNames {
  private static final Map<String, String> REPLACEMENTS =
      Map.of(
          "pending",
          "no host stores transfers; repeat 'transfer submit' with the same file or --idempotency-key, or ask 'transfer get --idempotency-key KEY'",
          "prove-unused",
          "'transfer cancel --idempotency-key KEY --created-at TIME --receipt FILE' writes the proof that a key has paid nothing",
          "--all",
          "name the transfers by their payment file or by --idempotency-key",
          "--journal",
          "the ledger remembers each idempotency key for all gateways of the bank, so omit it; the keys of an old journal need 'zinnia journal import' once",
          "--first-sequence",
          "a transfer has an idempotency key and no sequence number, so omit it");

  private RemovedNames() {}

  /** Returns what to use instead, or null if {@code arguments} have no removed name. */
  static @Nullable String findAdvice(List<String> arguments) {
    if (arguments.isEmpty() || !arguments.getFirst().equals("transfer")) {
      return null;
    }
    for (int index = 1; index < arguments.size(); index++) {
      String name = arguments.get(index).replaceFirst("=.*", "");
      if (REPLACEMENTS.containsKey(name) && (index == 1 || name.startsWith("--"))) {
        return "'" + name + "' was removed: " + REPLACEMENTS.get(name);
      }
    }
    return null;
  }
}

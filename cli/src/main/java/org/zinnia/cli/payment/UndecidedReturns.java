package org.zinnia.cli.payment;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.file.DurableFiles;

/**
 * Stores the idempotency keys of returns that can be payable without an open transfer: the key has
 * only a reservation, or it is cancelled and another key holds its UETR. The journal retains only
 * the hashes of such keys.
 *
 * @param keyFile has one key on each line, then a tab and its {@link Payment#formerKey} if it has
 *     one. It is in the journal directory that {@code client} locks
 */
public record UndecidedReturns(Path keyFile, GatewayClient client, WaitOptions waitOptions) {
  private static final String KEY_REGEX =
      Pattern.quote(Reservations.RETURN_KEY_PREFIX) + "\\p{Print}{1,247}";
  private static final Pattern KEY_PATTERN = Pattern.compile(KEY_REGEX);
  private static final Pattern LINE_PATTERN = Pattern.compile(KEY_REGEX + "(\t" + KEY_REGEX + ")?");

  /** Stores those of {@code idempotencyKeys} that belong to returns. */
  public void addKeys(Collection<String> idempotencyKeys) throws IOException {
    addLines(selectReturnKeys(idempotencyKeys));
  }

  /** Stores the keys and former keys of those of {@code payments} that are returns. */
  public void addPayments(List<Payment> payments) throws IOException {
    addLines(
        payments.stream()
            .map(
                payment ->
                    payment.formerKey() == null
                        ? payment.idempotencyKey()
                        : payment.idempotencyKey() + "\t" + payment.formerKey())
            .filter(LINE_PATTERN.asMatchPredicate())
            .toList());
  }

  /** Removes each of {@code idempotencyKeys} whose return no reservation keeps payable. */
  public void removeDecidedKeys(Collection<String> idempotencyKeys)
      throws IOException, InterruptedException {
    Set<String> returnKeys = Set.copyOf(selectReturnKeys(idempotencyKeys));
    if (returnKeys.isEmpty()) {
      return;
    }
    Set<String> lines = readLines();
    Map<String, List<String>> keysByLine = resolveLines(lines);
    keysByLine.values().removeIf(keys -> !returnKeys.contains(keys.getFirst()));
    Set<String> reservedKeys =
        findReservedKeys(keysByLine.values().stream().flatMap(List::stream).toList());
    for (Map.Entry<String, List<String>> entry : keysByLine.entrySet()) {
      boolean isDecided = true;
      for (String key : entry.getValue()) {
        Submission submission = client.findSubmission(key);
        isDecided &=
            submission == null
                ? !reservedKeys.contains(key)
                : !isHeldByOtherKey(submission) || findPayment(submission) != null;
      }
      if (isDecided) {
        lines.remove(entry.getKey());
      }
    }
    writeKeys(lines);
  }

  /**
   * Cancels each stored key that has only a final reservation. Ignores the keys that had an open
   * transfer when {@code client} opened.
   *
   * @return these cancels, the keys' open reservations, and each cancelled return that another key
   *     holds, or else that key's payment
   */
  public List<Submission> cancelReturns() throws IOException, InterruptedException {
    Set<String> keys = readKeysWithoutOpenTransfer();
    if (!keys.isEmpty() && !client.awaitJournalCheck(waitOptions.getTimeout())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "the outcomes of %d returns are unknown (%s); do not pay again, and repeat the command"
              .formatted(keys.size(), client.getStatus().lastError()));
    }
    // The journal check can have imported an alias reservation.
    keys = readKeysWithoutOpenTransfer();
    // A cancel stops the former key of its return only together with an applied reservation.
    waitOptions.awaitSubmissions(List.copyOf(findOpenReservations(keys).values()), _ -> {});
    Map<String, Submission> openReservations = findOpenReservations(keys);
    Set<String> reservedKeys = findReservedKeys(keys);
    Map<EntryContent, Submission> results = new LinkedHashMap<>();
    for (String key : keys) {
      Submission submission = client.findSubmission(key);
      Submission result = null;
      if (submission != null) {
        if (isHeldByOtherKey(submission)) {
          result = Objects.requireNonNullElse(findPayment(submission), submission);
        }
      } else if (openReservations.containsKey(key)) {
        result = openReservations.get(key);
      } else if (reservedKeys.contains(key)) {
        result = client.cancelReservedKey(key);
      }
      if (result != null) {
        results.putIfAbsent(result.getContent(), result);
      }
    }
    return List.copyOf(results.values());
  }

  /** Returns the stored keys, and each former key that is reserved as an alias of its key. */
  public Set<String> readKeys() throws IOException {
    Set<String> keys = new LinkedHashSet<>();
    resolveLines(readLines()).values().forEach(keys::addAll);
    return keys;
  }

  private Set<String> readKeysWithoutOpenTransfer() throws IOException {
    Set<String> keys = readKeys();
    client.listSubmissionsHeldAtOpen().forEach(open -> keys.remove(open.getIdempotencyKey()));
    return keys;
  }

  /** Omits a former key without an alias reservation, because another message can continue it. */
  private Map<String, List<String>> resolveLines(Set<String> lines) {
    Map<String, List<String>> keysByLine = new LinkedHashMap<>();
    lines.forEach(line -> keysByLine.put(line, Splitter.on('\t').splitToList(line)));
    Map<String, UUID> aliases =
        client.findReservedReferences(
            keysByLine.values().stream()
                .filter(keys -> keys.size() > 1)
                .map(keys -> Payment.ALIAS_PREFIX + keys.getFirst())
                .toList());
    keysByLine.replaceAll(
        (_, keys) ->
            aliases.containsKey(Payment.ALIAS_PREFIX + keys.getFirst())
                ? keys
                : keys.subList(0, 1));
    return keysByLine;
  }

  private void addLines(List<String> newLines) throws IOException {
    if (!newLines.isEmpty()) {
      Set<String> lines = readLines();
      if (lines.addAll(newLines)) {
        writeKeys(lines);
      }
    }
  }

  private Set<String> readLines() throws IOException {
    List<String> lines =
        Files.exists(keyFile)
            ? Files.readAllLines(keyFile, StandardCharsets.ISO_8859_1)
            : List.of();
    if (!lines.stream().allMatch(LINE_PATTERN.asMatchPredicate())) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          keyFile + " has a line that is no idempotency key of a return; remove that line");
    }
    return new LinkedHashSet<>(lines);
  }

  private void writeKeys(Set<String> keys) throws IOException {
    if (keys.isEmpty()) {
      Files.deleteIfExists(keyFile);
    } else {
      DurableFiles.replaceTextFile(keyFile, writer -> writer.write(String.join("\n", keys) + "\n"));
    }
  }

  private static List<String> selectReturnKeys(Collection<String> keys) {
    return keys.stream().filter(KEY_PATTERN.asMatchPredicate()).toList();
  }

  /** Returns the reserved {@code keys}, unless one has failed or another key paid its reference. */
  private Set<String> findReservedKeys(Collection<String> keys) {
    Map<String, UUID> references = new HashMap<>(client.findReservedReferences(keys));
    references
        .entrySet()
        .removeIf(
            entry ->
                client.isKeyAborted(entry.getKey())
                    || client.isPaidUnderOtherKey(
                        entry.getKey(), new Operation.Transfer(0, 0, 0, entry.getValue())));
    return references.keySet();
  }

  private Map<String, Submission> findOpenReservations(Collection<String> keys) {
    Map<Operation, Submission> submissionsByOperation = new HashMap<>();
    Reservations.listOpenReservations(client)
        .forEach(open -> submissionsByOperation.put(Reservations.getReservation(open), open));
    Map<String, Submission> submissionsByKey = new HashMap<>();
    client
        .findReservedReferences(keys)
        .forEach(
            (key, reference) -> {
              Submission open =
                  submissionsByOperation.get(
                      client.createReservation(key, reference, /* isOnlyAttempt= */ true));
              if (open != null) {
                submissionsByKey.put(key, open);
              }
            });
    return submissionsByKey;
  }

  /** A retained submission shows its outcome only after its receipt has been fetched again. */
  private boolean isHeldByOtherKey(Submission submission) throws InterruptedException {
    if (!Reservations.isReturnHeldByOtherKey(client, submission)) {
      return false;
    }
    waitOptions.awaitSubmissions(List.of(submission), _ -> {});
    return Reservations.isReturnHeldByOtherKey(client, submission);
  }

  /** Returns null unless a final payment with the reference of {@code submission} is known. */
  private @Nullable Submission findPayment(Submission submission) throws InterruptedException {
    UUID reference = ((Operation.Transfer) submission.getContent().operation()).reference();
    long timeoutNanos = waitOptions.getTimeout().toNanos();
    try {
      Submission newest =
          client
              .findFinalSubmission(reference, Long.MAX_VALUE)
              .get(timeoutNanos, TimeUnit.NANOSECONDS);
      return newest != null
              && newest.getFinal().get(timeoutNanos, TimeUnit.NANOSECONDS).getOutcome()
                  == SubmissionResult.Kind.APPLIED
          ? newest
          : null;
    } catch (ExecutionException | TimeoutException exception) {
      return null;
    }
  }
}

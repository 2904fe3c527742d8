package org.zinnia.client.read;

import io.grpc.Status;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;

/** Why the replicas gave no sufficient answer to one request. Each replica counts once. */
public final class FailureTally {
  private static final Set<Status.Code> REFUSAL_CODES =
      Set.of(
          Status.Code.INVALID_ARGUMENT, Status.Code.PERMISSION_DENIED, Status.Code.UNAUTHENTICATED);

  private final Map<Integer, Status> refusals = new LinkedHashMap<>();
  private final Map<Integer, String> failures = new LinkedHashMap<>();

  /** The banks whose replicas have accepted the request and the credentials. */
  private final Set<Integer> acceptingBanks = new HashSet<>();

  private final Set<Integer> validBanks = new HashSet<>();

  /** Returns whether a call failed because of its request or its credentials. */
  public static boolean isRefusal(Throwable failure) {
    return REFUSAL_CODES.contains(Status.fromThrowable(failure).getCode());
  }

  void addFailure(int bank, Throwable failure) {
    validBanks.remove(bank);
    Status status = Status.fromThrowable(failure);
    if (isRefusal(failure)) {
      refusals.put(bank, status);
    } else if (status.getCode() == Status.Code.FAILED_PRECONDITION) {
      addUnusableResponse(bank, Caller.describeFailure(failure));
    } else {
      failures.put(bank, Caller.describeFailure(failure));
    }
  }

  void addUnusableResponse(int bank, String cause) {
    validBanks.remove(bank);
    failures.put(bank, cause);
    acceptingBanks.add(bank);
  }

  void addValidResponse(int bank) {
    validBanks.add(bank);
    acceptingBanks.add(bank);
  }

  /**
   * Returns an {@link InvalidDataException} if the refusals are conclusive, and otherwise an {@link
   * UnavailableException}. They must be most of the answers, and more than the faulty replicas can
   * give. An honest replica also refuses a key whose registration it has missed, so a refusal of
   * the credentials takes a quorum.
   */
  RuntimeException createException(int replicaCount) {
    long requestRefusalCount =
        refusals.values().stream()
            .filter(status -> status.getCode() != Status.Code.UNAUTHENTICATED)
            .count();
    List<String> causes =
        Stream.concat(
                refusals.entrySet().stream()
                    .map(entry -> describeCause(entry.getKey(), entry.getValue().getDescription())),
                failures.entrySet().stream()
                    .map(entry -> describeCause(entry.getKey(), entry.getValue())))
            .toList();
    if (refusals.size() > acceptingBanks.size()
        && (requestRefusalCount > Thresholds.getFaultBound(replicaCount)
            || refusals.size() >= Thresholds.getQuorum(replicaCount))) {
      return new InvalidDataException(causes.getFirst());
    }
    String cause =
        failures.isEmpty()
            ? causes.stream().findFirst().orElse("the other answers are incomplete")
            : causes.get(refusals.size()) + (refusals.isEmpty() ? "" : "; " + causes.getFirst());
    if (replicaCount == 1) {
      return new UnavailableException(cause);
    }
    return new UnavailableException(
        validBanks.isEmpty()
            ? "none of %d replicas gave a valid answer; %s".formatted(replicaCount, cause)
            : "only %d of %d replicas gave a current answer, and %d must agree; %s"
                .formatted(
                    validBanks.size(),
                    replicaCount,
                    Thresholds.getFaultBound(replicaCount) + 1,
                    cause));
  }

  private static String describeCause(int bank, @Nullable String cause) {
    return "replica " + bank + ": " + cause;
  }
}

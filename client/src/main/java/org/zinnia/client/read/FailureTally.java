package org.zinnia.client.read;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.protocol.codec.InvalidDataException;

/** Why the replicas gave no valid answer to one request. */
public final class FailureTally {
  private static final Set<Status.Code> REFUSAL_CODES =
      Set.of(
          Status.Code.INVALID_ARGUMENT, Status.Code.PERMISSION_DENIED, Status.Code.UNAUTHENTICATED);

  private final List<String> refusals = new ArrayList<>();
  private final List<String> failures = new ArrayList<>();

  /** The replicas that have accepted the request and the credentials. */
  private int acceptingCount;

  /** Returns whether a call failed because of its request or its credentials. */
  public static boolean isRefusal(Throwable failure) {
    return REFUSAL_CODES.contains(Status.fromThrowable(failure).getCode());
  }

  void addFailure(int bank, Throwable failure) {
    Status status = Status.fromThrowable(failure);
    if (isRefusal(failure)) {
      refusals.add("replica " + bank + ": " + status.getDescription());
    } else {
      failures.add("replica " + bank + ": " + Caller.describeFailure(failure));
      acceptingCount += status.getCode() == Status.Code.FAILED_PRECONDITION ? 1 : 0;
    }
  }

  void addUnusableResponse(int bank, String cause) {
    failures.add("replica " + bank + ": " + cause);
    acceptingCount++;
  }

  /**
   * Returns an {@link InvalidDataException} if most replicas that answer have refused, and
   * otherwise an {@link UnavailableException}.
   */
  RuntimeException createException(int replicaCount) {
    if (refusals.size() > acceptingCount) {
      return new InvalidDataException(refusals.getFirst());
    }
    String prefix =
        replicaCount == 1 ? "" : "none of " + replicaCount + " replicas gave a valid answer; ";
    return new UnavailableException(prefix + failures.getFirst());
  }
}

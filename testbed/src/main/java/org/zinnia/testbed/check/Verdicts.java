package org.zinnia.testbed.check;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How often each promise was tested and broken, with the first messages of each. Thread-safe. */
public final class Verdicts {
  public static final int MAXIMUM_MESSAGE_COUNT = 10;

  private final LongAdder[] caseCounts =
      Stream.of(Promise.values()).map(_ -> new LongAdder()).toArray(LongAdder[]::new);
  private final long[] violationCounts = new long[Promise.values().length];
  private final List<Violation> violations = new ArrayList<>();

  /** The cases that {@link #retainPromises} keeps for every promise. */
  private final @Nullable Verdicts unconditional;

  public Verdicts() {
    this(new Verdicts(null));
  }

  private Verdicts(@Nullable Verdicts unconditional) {
    this.unconditional = unconditional;
  }

  public record Violation(Promise promise, String message) {}

  /** Counts one case of {@code promise}, and a violation unless {@code isKept}. */
  public void checkCase(Promise promise, boolean isKept, Supplier<String> message) {
    caseCounts[promise.ordinal()].increment();
    if (!isKept) {
      countViolation(promise, message);
    }
  }

  private synchronized void countViolation(Promise promise, Supplier<String> message) {
    if (++violationCounts[promise.ordinal()] <= MAXIMUM_MESSAGE_COUNT) {
      violations.add(new Violation(promise, message.get()));
    }
  }

  public void addViolation(Promise promise, String message) {
    checkCase(promise, false, () -> message);
  }

  /** Like {@link #checkCase}, for what must hold even if an epoch has two successors. */
  void checkUnconditionalCase(Promise promise, boolean isKept, Supplier<String> message) {
    checkCase(promise, isKept, message);
    getUnconditional().checkCase(promise, isKept, message);
  }

  /** Counts cases like {@link #checkUnconditionalCase}, all of which have kept {@code promise}. */
  void addUnconditionalCases(Promise promise, int count) {
    caseCounts[promise.ordinal()].add(count);
    getUnconditional().caseCounts[promise.ordinal()].add(count);
  }

  /** Keeps only the unconditional cases of every promise that is not in {@code promises}. */
  synchronized void retainPromises(Set<Promise> promises) {
    Verdicts kept = getUnconditional();
    for (Promise promise : Promise.values()) {
      if (!promises.contains(promise)) {
        caseCounts[promise.ordinal()] = kept.caseCounts[promise.ordinal()];
        violationCounts[promise.ordinal()] = kept.getViolationCount(promise);
      }
    }
    violations.removeIf(violation -> !promises.contains(violation.promise()));
    kept.violations.stream()
        .filter(violation -> !promises.contains(violation.promise()))
        .forEach(violations::add);
  }

  private Verdicts getUnconditional() {
    return Objects.requireNonNull(unconditional);
  }

  public long getCaseCount(Promise promise) {
    return caseCounts[promise.ordinal()].sum();
  }

  public synchronized long getViolationCount(Promise promise) {
    return violationCounts[promise.ordinal()];
  }

  /** Returns "failed", "passed", or "unused" if the run never tested {@code promise}. */
  public String formatVerdict(Promise promise) {
    return getViolationCount(promise) > 0
        ? "failed"
        : getCaseCount(promise) > 0 ? "passed" : "unused";
  }

  public synchronized List<Violation> getViolations() {
    return List.copyOf(violations);
  }
}

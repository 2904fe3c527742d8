package org.zinnia.cli.transfer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.UnavailableException;

/** A value without a proof that the replicas of {@code banks} have all given. */
record Agreement<T>(T value, List<Integer> banks) {
  @FunctionalInterface
  interface Reader<T> {
    /** Of the calls that run at once, exactly one has {@code isFirst}. */
    T readValue(int bank, boolean isFirst) throws InterruptedException;
  }

  /**
   * Reads the replicas of {@code banks} in order, as many at once as are still needed, until {@code
   * requiredCount} give equal values.
   *
   * @param requirement completes the error message "2 replicas must ..."
   */
  static <T> Agreement<T> readReplicas(
      List<Integer> banks, int requiredCount, String requirement, Reader<T> reader)
      throws InterruptedException {
    ListMultimap<T, Integer> banksByValue = ArrayListMultimap.create();
    String failure = "";
    for (int index = 0, agreeingCount = 0; ; ) {
      int endIndex = index + requiredCount - agreeingCount;
      if (endIndex > banks.size()) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "%d replicas must %s, and %d do; %s"
                .formatted(
                    requiredCount,
                    requirement,
                    agreeingCount,
                    failure.isEmpty() ? "the others differ" : failure));
      }
      for (Future<T> reading : readConcurrently(banks.subList(index, endIndex), reader)) {
        int bank = banks.get(index++);
        if (reading.state() == Future.State.FAILED) {
          Throwable cause = reading.exceptionNow();
          if (!(cause instanceof UnavailableException || cause instanceof CommandException)) {
            throw new CompletionException(cause);
          }
          failure = failure.isEmpty() ? String.valueOf(cause.getMessage()) : failure;
          continue;
        }
        List<Integer> agreeingBanks = banksByValue.get(reading.resultNow());
        agreeingBanks.add(bank);
        agreeingCount = Math.max(agreeingCount, agreeingBanks.size());
        if (agreeingCount == requiredCount) {
          return new Agreement<>(reading.resultNow(), List.copyOf(agreeingBanks));
        }
      }
    }
  }

  private static <T> List<Future<T>> readConcurrently(List<Integer> banks, Reader<T> reader)
      throws InterruptedException {
    List<Callable<T>> tasks = new ArrayList<>();
    for (int bank : banks) {
      boolean isFirst = tasks.isEmpty();
      tasks.add(() -> reader.readValue(bank, isFirst));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      return threads.invokeAll(tasks);
    }
  }
}

package org.zinnia.client.read;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.chain.BlockHeader;

/**
 * Block time can fall at the start of an epoch, and then passes some times twice. A replica can
 * prove either block for such a time, so one answer does not suffice.
 */
public final class TimeSearch {
  private TimeSearch() {}

  /**
   * Returns whether a block before {@code header} has reached {@code timeMillis}, or a later one
   * has not.
   *
   * @param winners the last header of each closed epoch
   */
  public static boolean isAmbiguous(
      BlockHeader header,
      long timeMillis,
      List<BlockHeader> winners,
      LongFunction<@Nullable BlockHeader> finalHeaders) {
    return winners.stream()
        .anyMatch(
            winner -> {
              if (winner.height() < header.height()) {
                return winner.height() > 0 && winner.timestampMillis() >= timeMillis;
              }
              BlockHeader next = finalHeaders.apply(winner.height() + 1);
              return next != null && next.timestampMillis() < timeMillis;
            });
  }

  /** Returns the answer that more than {@code faultBound} replicas gave, a header if possible. */
  public static @Nullable BlockHeader selectAnswer(
      List<Optional<BlockHeader>> answers, int faultBound) {
    return answers.stream()
        .filter(answer -> Collections.frequency(answers, answer) > faultBound)
        .max(Comparator.comparing(Optional::isPresent))
        .orElseThrow(
            () ->
                new UnavailableException(
                    "block time has fallen across the requested time, and fewer than %d of %d answering replicas name one block for it"
                        .formatted(faultBound + 1, answers.size())))
        .orElse(null);
  }
}

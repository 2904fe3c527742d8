package org.zinnia.protocol.document;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * Proven keys, by whether the trusted input ties them to their bank. A supermajority of replica
 * keys can forge an epoch record with admin keys of its own, and with those give any bank a replica
 * key.
 */
public record Attribution(List<Culprit> confirmed, List<Culprit> unconfirmed) {
  public static final Attribution EMPTY = new Attribution(List.of(), List.of());

  /** {@code history} extends {@code anchor}, and each culprit's key has a seat in it. */
  public static Attribution of(List<Culprit> culprits, EpochHistory history, EpochHistory anchor) {
    Predicate<Culprit> isConfirmed =
        culprit -> isConfirmedKey(culprit.bank(), culprit.key(), history, anchor);
    return new Attribution(
        culprits.stream().filter(isConfirmed).toList(),
        culprits.stream().filter(isConfirmed.negate()).toList());
  }

  /**
   * Returns whether {@code key} has a seat in {@code anchor}, or got it by a committee change that
   * {@code bank} signed with the admin key that it has in {@code anchor}.
   */
  static boolean isConfirmedKey(
      int bank, PublicKey key, EpochHistory history, EpochHistory anchor) {
    int firstEpoch = Objects.requireNonNull(history.findSeatEpoch(key));
    return firstEpoch <= anchor.getEpoch()
        || (bank < anchor.getBankCount()
            && history
                .getCommittee(firstEpoch - 1)
                .getAdminKeys()
                .get(bank)
                .equals(anchor.getCommittee().getAdminKeys().get(bank)));
  }
}

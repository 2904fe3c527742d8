package org.zinnia.cli.payment;

import com.google.common.base.CharMatcher;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * An identifier in an idempotency key that a wrong decoding can change or produce. Its other
 * spellings have other keys, and the log cannot be searched for them: a cancel names only a hash of
 * its key, and only an applied transfer uses its reference. So such a key is never used anew.
 *
 * @param isCheckedWithOriginal whether {@link ReturnCheck} finds no original for another spelling
 */
public record EncodingDependentId(String text, boolean isCheckedWithOriginal) {
  /** A conversion writes "?" for a character that its target encoding lacks. */
  private static final CharMatcher CHARACTERS =
      CharMatcher.ascii().negate().or(CharMatcher.is('?'));

  static @Nullable EncodingDependentId findFirst(
      boolean isCheckedWithOriginal, @Nullable String... identifiers) {
    return Stream.of(identifiers)
        .filter(Objects::nonNull)
        .filter(CHARACTERS::matchesAnyOf)
        .findFirst()
        .map(text -> new EncodingDependentId(text, isCheckedWithOriginal))
        .orElse(null);
  }

  /** Throws if {@code payment}, whose key the log lacks, can be a wrongly decoded copy. */
  static void checkUnusedKey(Payment payment) {
    EncodingDependentId identifier = payment.encodingDependentId();
    if (identifier != null && !identifier.isCheckedWithOriginal) {
      throw new InvalidDataException(
          identifier.describeAmbiguity(payment.idempotencyKey())
              + " Nothing was sent. If the message is new, use only ASCII and no \"?\" in the identifier.");
    }
  }

  String describeAmbiguity(String key) {
    return "The identifier \"%s\" has a \"?\" or is not ASCII, and no replica finds its key %s, so it can be a wrongly decoded copy of a paid, cancelled or rejected order. If the message was submitted before, use the unchanged original file, and if that has the same result, cancel its key with 'zinnia transfer cancel --idempotency-key'."
        .formatted(text, key);
  }
}

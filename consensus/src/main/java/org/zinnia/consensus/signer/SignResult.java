package org.zinnia.consensus.signer;

/** The signer's answer to a request. A signature itself is released only after the next sync. */
public sealed interface SignResult {

  /** The signature will be released. */
  record Signed() implements SignResult {}

  /** Nothing was signed, and the state is unchanged. */
  record Refused(SigningRule rule) implements SignResult {}

  default boolean isSigned() {
    return this instanceof Signed;
  }
}

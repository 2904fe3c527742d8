package org.zinnia.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;

/**
 * The votes for one statement. Each vote arrives over its signer's authenticated link, so its
 * signature is checked only once it can complete a certificate, in one batch with the others.
 */
public final class VoteTally {
  private final CertificateVerifier verifier;
  private final Statement statement;
  private final Signature[] signatures = new Signature[Ids.MAXIMUM_BANK_COUNT];
  private BankSet signers = BankSet.EMPTY;
  private BankSet verifiedSigners = BankSet.EMPTY;
  private boolean isComplete;

  public VoteTally(CertificateVerifier verifier, Statement statement) {
    this.verifier = verifier;
    this.statement = statement;
  }

  /** Returns the seats that sent the statement, less those whose signature was found invalid. */
  public BankSet getSigners() {
    return signers;
  }

  /** Returns whether {@link #addVote} would verify the signature in order to replace another. */
  public boolean isReplacement(int bank, Signature signature) {
    return !isComplete
        && !verifiedSigners.contains(bank)
        && signatures[bank] != null
        && !signature.equals(signatures[bank]);
  }

  /**
   * Returns the certificate that the signature completes, or null. Throws if the signature is
   * checked and is invalid.
   */
  public @Nullable VerifiedCertificate addVote(int bank, Signature signature, SignerRule rule) {
    if (isComplete || verifiedSigners.contains(bank) || signature.equals(signatures[bank])) {
      return null;
    }
    if (signatures[bank] != null) {
      // Two machines can speak for a seat that is being re-keyed; only a valid vote replaces one.
      requireValid(verifier.isValidVote(new Vote(statement, bank, signature), rule), bank);
      verifiedSigners = verifiedSigners.add(bank);
    }
    signatures[bank] = signature;
    signers = signers.add(bank);
    VerifiedCertificate certificate = tryComplete(rule);
    requireValid(certificate != null || signers.contains(bank), bank);
    return certificate;
  }

  /** Returns the certificate once, when the valid votes are first sufficient under {@code rule}. */
  public @Nullable VerifiedCertificate tryComplete(SignerRule rule) {
    if (isComplete || !rule.isSufficient(signers)) {
      return null;
    }
    Certificate unverified = createCertificate(signers.subtract(verifiedSigners));
    verifiedSigners = verifiedSigners.union(verifier.findValidSigners(unverified, rule));
    signers = verifiedSigners;
    isComplete = rule.isSufficient(signers);
    return isComplete ? new VerifiedCertificate(createCertificate(signers)) : null;
  }

  private Certificate createCertificate(BankSet banks) {
    return Certificate.of(statement, banks, bank -> signatures[bank]);
  }

  private static void requireValid(boolean isValid, int bank) {
    InvalidDataException.require(isValid, "vote of bank %d has an invalid signature", bank);
  }
}

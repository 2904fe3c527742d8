package org.zinnia.protocol.chain;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.hash.Digest;

/** Checks replica signatures of one chain. Thread-safe. */
public record CertificateVerifier(Digest chainId, SignatureVerifier signatureVerifier) {
  /** Throws unless every signature is valid and the signers are sufficient under {@code rule}. */
  public VerifiedCertificate verifyCertificate(Certificate certificate, SignerRule rule) {
    InvalidDataException.require(
        rule.isSufficient(certificate.signers()),
        "%s certificate has only %d signers",
        certificate.statement().kind(),
        certificate.signers().size());
    BankSet invalidSigners = certificate.signers().subtract(findValidSigners(certificate, rule));
    InvalidDataException.require(
        invalidSigners.isEmpty(),
        "%s certificate has an invalid signature for banks %s",
        certificate.statement().kind(),
        invalidSigners);
    return new VerifiedCertificate(certificate);
  }

  /** Returns the signers whose signature verifies under a key that {@code rule} gives them. */
  public BankSet findValidSigners(Certificate certificate, SignerRule rule) {
    int[] banks = certificate.signers().filter(bank -> !rule.getKeys(bank).isEmpty()).toArray();
    byte[] message = certificate.statement().createSignedBytes(chainId);
    PublicKey[] keys = new PublicKey[banks.length];
    byte[] messages = new byte[banks.length * message.length];
    byte[] signatures = new byte[banks.length * Signature.LENGTH];
    for (int index = 0; index < banks.length; index++) {
      keys[index] = rule.getKeys(banks[index]).getFirst();
      System.arraycopy(message, 0, messages, index * message.length, message.length);
      certificate.getSignature(banks[index]).copyTo(signatures, index * Signature.LENGTH);
    }
    boolean[] results = new boolean[banks.length];
    signatureVerifier.verifyAll(banks.length, keys, messages, message.length, signatures, results);
    BankSet validSigners = BankSet.EMPTY;
    for (int index = 0; index < banks.length; index++) {
      int bank = banks[index];
      boolean hasOtherKeys = !results[index] && rule.getKeys(bank).size() > 1;
      if (results[index] || (hasOtherKeys && findSigningKey(certificate, bank, rule) != null)) {
        validSigners = validSigners.add(bank);
      }
    }
    return validSigners;
  }

  /** Returns the key of {@code bank} under which its signature verifies, or null. */
  public @Nullable PublicKey findSigningKey(Certificate certificate, int bank, SignerRule rule) {
    Signature signature = certificate.getSignature(bank);
    return rule.getKeys(bank).stream()
        .filter(key -> isSignedBy(certificate.statement(), key, signature))
        .findFirst()
        .orElse(null);
  }

  public boolean isValidVote(Vote vote, SignerRule rule) {
    return findSigningKey(vote.toCertificate(), vote.bank(), rule) != null;
  }

  public boolean isSignedBy(Statement statement, PublicKey key, Signature signature) {
    return signatureVerifier.verify(key, statement.createSignedBytes(chainId), signature);
  }
}

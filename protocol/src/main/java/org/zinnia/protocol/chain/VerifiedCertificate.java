package org.zinnia.protocol.chain;

/**
 * A certificate whose signatures are valid and sufficient. Only {@link CertificateVerifier} and
 * {@link VoteTally} create one.
 */
public final class VerifiedCertificate {
  private final Certificate certificate;

  VerifiedCertificate(Certificate certificate) {
    this.certificate = certificate;
  }

  public Certificate certificate() {
    return certificate;
  }

  public Statement statement() {
    return certificate.statement();
  }

  public Rank getRank() {
    return certificate.getRank();
  }

  public BlockId getBlockId() {
    return certificate.getBlockId();
  }
}

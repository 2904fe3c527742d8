package org.zinnia.io;

import java.io.IOException;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Creates self-signed certificates. Only servers do, so this is the only class that needs Bouncy
 * Castle, and a gateway's class path does not have that library.
 */
final class CertificateIssuer {
  /** The value that RFC 5280 reserves for a certificate without an expiration date. */
  private static final Instant NO_EXPIRATION = Instant.parse("9999-12-31T23:59:59Z");

  private CertificateIssuer() {}

  @SuppressWarnings("JavaUtilDate") // The certificate builder has no overload for Instant.
  static X509Certificate issueCertificate(KeyPair keyPair, String identityUri) {
    GeneralName[] names = {
      new GeneralName(GeneralName.dNSName, TlsIdentity.SERVER_NAME),
      new GeneralName(GeneralName.dNSName, TlsIdentity.SUBMIT_SERVER_NAME),
      new GeneralName(GeneralName.uniformResourceIdentifier, identityUri)
    };
    X500Name subject = new X500Name("CN=" + TlsIdentity.SERVER_NAME);
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              new JcaX509v3CertificateBuilder(
                      subject,
                      BigInteger.ONE,
                      Date.from(Instant.EPOCH),
                      Date.from(NO_EXPIRATION),
                      subject,
                      keyPair.getPublic())
                  .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                  .build(
                      new JcaContentSignerBuilder("SHA256withECDSA").build(keyPair.getPrivate())));
    } catch (CertificateException | IOException | OperatorCreationException exception) {
      throw new IllegalStateException("cannot create a P-256 certificate", exception);
    }
  }
}

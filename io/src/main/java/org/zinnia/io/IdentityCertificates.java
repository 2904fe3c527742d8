package org.zinnia.io;

import java.io.IOException;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;

/**
 * Binds a certificate's key to an identity key. The binding is a subject alternative name of type
 * URI, because every TLS library exposes those without an ASN.1 parser.
 */
public final class IdentityCertificates {
  private static final String URI_PREFIX = "zinnia-identity:";
  private static final int FORMAT_VERSION = 1;
  private static final int PURPOSE = 0;

  /** The value that RFC 5280 reserves for a certificate without an expiration date. */
  private static final Instant NO_EXPIRATION = Instant.parse("9999-12-31T23:59:59Z");

  private IdentityCertificates() {}

  @SuppressWarnings("JavaUtilDate")
  public // The certificate builder has no overload for Instant.
  static X509Certificate createCertificate(
      KeyPair keyPair, SigningKey identityKey, byte[] attachment) {
    Signature signature =
        identityKey.sign(createSignedBytes(keyPair.getPublic().getEncoded(), attachment));
    byte[] binding =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeKey(identityKey.getPublicKey())
            .writeSizedBytes(attachment)
            .writeSignature(signature)
            .toBytes();
    GeneralName[] names = {
      new GeneralName(GeneralName.dNSName, TlsIdentity.SERVER_NAME),
      new GeneralName(
          GeneralName.uniformResourceIdentifier, URI_PREFIX + HexFormat.of().formatHex(binding))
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

  public static RemoteIdentity verifyCertificate(X509Certificate certificate)
      throws CertificateException {
    byte[] certificateKey = certificate.getPublicKey().getEncoded();
    try {
      return ByteReader.decode(
          findBinding(certificate), reader -> readBinding(reader, certificateKey));
    } catch (InvalidDataException | IllegalArgumentException exception) {
      throw new CertificateException(
          "invalid identity in the certificate: " + exception.getMessage(), exception);
    }
  }

  private static RemoteIdentity readBinding(ByteReader reader, byte[] certificateKey) {
    reader.readVersion("TLS identity", FORMAT_VERSION);
    PublicKey key = reader.readKey();
    byte[] attachment = reader.readSizedBytes("attachment", TlsIdentity.MAXIMUM_ATTACHMENT_LENGTH);
    InvalidDataException.require(
        LibraryVerifier.INSTANCE.verify(
            key, createSignedBytes(certificateKey, attachment), reader.readSignature()),
        "key %s did not sign the certificate's key",
        key);
    return new RemoteIdentity(key, attachment);
  }

  private static byte[] findBinding(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    for (List<?> name : names == null ? List.<List<?>>of() : names) {
      if (name.get(1) instanceof String value && value.startsWith(URI_PREFIX)) {
        return HexFormat.of().parseHex(value, URI_PREFIX.length(), value.length());
      }
    }
    throw new CertificateException("the certificate has no " + URI_PREFIX + " name");
  }

  private static byte[] createSignedBytes(byte[] certificateKey, byte[] attachment) {
    return Domain.TLS_IDENTITY
        .createWriter()
        .writeByte(PURPOSE)
        .writeSizedBytes(certificateKey)
        .writeSizedBytes(attachment)
        .toBytes();
  }
}

package org.zinnia.io;

import java.security.KeyPair;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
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

  private IdentityCertificates() {}

  public static X509Certificate createCertificate(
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
    return CertificateIssuer.issueCertificate(
        keyPair, URI_PREFIX + HexFormat.of().formatHex(binding));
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

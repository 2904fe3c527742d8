package org.zinnia.io;

import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.util.function.Predicate;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;

/**
 * TLS 1.3 contexts in which an endpoint is identified by an Ed25519 key. BoringSSL rejects Ed25519
 * certificates, so each instance has an ephemeral P-256 certificate that the identity key signs.
 */
public final class TlsIdentity {
  public static final int MAXIMUM_ATTACHMENT_LENGTH = 4096;

  /** The DNS name in every certificate, for TLS libraries that insist on checking one. */
  public static final String SERVER_NAME = "zinnia-replica";

  /** The second DNS name, with which a gateway asks for a single-stream connection. */
  public static final String SUBMIT_SERVER_NAME = "submit." + SERVER_NAME;

  private final PrivateKey certificateKey;
  private final X509Certificate certificate;

  private TlsIdentity(PrivateKey certificateKey, X509Certificate certificate) {
    this.certificateKey = certificateKey;
    this.certificate = certificate;
  }

  public static TlsIdentity create(SigningKey identityKey) {
    return create(identityKey, new byte[0]);
  }

  /**
   * The remote end receives {@code attachment}, signed by {@code identityKey}, in the handshake.
   */
  public static TlsIdentity create(SigningKey identityKey, byte[] attachment) {
    if (attachment.length > MAXIMUM_ATTACHMENT_LENGTH) {
      throw new IllegalArgumentException(
          "attachment.length=" + attachment.length + " exceeds " + MAXIMUM_ATTACHMENT_LENGTH);
    }
    try {
      KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
      generator.initialize(new ECGenParameterSpec("secp256r1"));
      KeyPair keyPair = generator.generateKeyPair();
      return new TlsIdentity(
          keyPair.getPrivate(),
          IdentityCertificates.createCertificate(keyPair, identityKey, attachment));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("cannot generate a P-256 key", exception);
    }
  }

  /** Returns a server context that requires a client identity which {@code isAccepted} accepts. */
  public SslContext createMutualServerContext(Predicate<RemoteIdentity> isAccepted) {
    return buildContext(
        SslContextBuilder.forServer(certificateKey, certificate)
            .clientAuth(ClientAuth.REQUIRE)
            .trustManager(new IdentityTrustManager(isAccepted)));
  }

  /** Returns a client context that presents this identity and accepts only {@code serverKey}. */
  public SslContext createMutualClientContext(PublicKey serverKey) {
    return buildContext(createPinningBuilder(serverKey).keyManager(certificateKey, certificate));
  }

  /** Returns an HTTP/2 server context without client certificates; see {@link AccessToken}. */
  public SslContext createGrpcServerContext() {
    return buildContext(
        GrpcSslContexts.configure(
            SslContextBuilder.forServer(certificateKey, certificate), SslProvider.OPENSSL));
  }

  /** Returns an HTTP/2 client context that accepts only {@code serverKey}. */
  public static SslContext createGrpcClientContext(PublicKey serverKey) {
    return buildContext(
        GrpcSslContexts.configure(createPinningBuilder(serverKey), SslProvider.OPENSSL));
  }

  /** Returns the identity of the other end, after a successful handshake. */
  public static RemoteIdentity extractRemoteIdentity(SSLSession session)
      throws SSLPeerUnverifiedException {
    try {
      return IdentityCertificates.verifyCertificate(
          (X509Certificate) session.getPeerCertificates()[0]);
    } catch (CertificateException exception) {
      throw new SSLPeerUnverifiedException(exception.getMessage(), exception);
    }
  }

  private static SslContextBuilder createPinningBuilder(PublicKey serverKey) {
    return SslContextBuilder.forClient()
        .endpointIdentificationAlgorithm(null)
        .trustManager(new IdentityTrustManager(identity -> identity.key().equals(serverKey)));
  }

  private static SslContext buildContext(SslContextBuilder builder) {
    try {
      return builder.sslProvider(SslProvider.OPENSSL).protocols("TLSv1.3").build();
    } catch (SSLException exception) {
      throw new IllegalStateException("cannot create a TLS 1.3 context on BoringSSL", exception);
    }
  }
}

package org.zinnia.client.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.zinnia.io.IdentityCertificates;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

class TlsIdentityTest {
  private final SoftwareSigningKey serverKey = SoftwareSigningKey.generate();
  private final SoftwareSigningKey clientKey = SoftwareSigningKey.generate();
  private final TlsIdentity server = TlsIdentity.create(serverKey);
  private final TlsIdentity client = TlsIdentity.create(clientKey, new byte[] {1, 2, 3});

  @Test
  void givesTheServerTheClientsKeyAndAttachment() throws Exception {
    SslHandler handler = runHandshake(serverKey.getPublicKey(), _ -> true);

    RemoteIdentity identity = TlsIdentity.extractRemoteIdentity(handler.engine().getSession());
    assertThat(identity.key()).isEqualTo(clientKey.getPublicKey());
    assertThat(identity.attachment()).containsExactly(1, 2, 3);
    assertThat(handler.engine().getSession().getProtocol()).isEqualTo("TLSv1.3");
  }

  /** The gRPC libraries of other languages check the name that they send. */
  @Test
  void namesBothServerNamesInTheCertificate() throws Exception {
    var certificate =
        IdentityCertificates.createCertificate(
            KeyPairGenerator.getInstance("EC").generateKeyPair(), serverKey, new byte[0]);

    assertThat(certificate.getSubjectAlternativeNames().stream().map(name -> "" + name.get(1)))
        .contains("zinnia-replica", "submit.zinnia-replica");
  }

  @Test
  void failsIfEitherEndHasAnUnexpectedKey() {
    assertThatThrownBy(() -> runHandshake(clientKey.getPublicKey(), _ -> true))
        .hasStackTraceContaining("is not accepted");
    assertThatThrownBy(() -> runHandshake(serverKey.getPublicKey(), _ -> false))
        .hasStackTraceContaining("is not accepted");
  }

  @Test
  void rejectsASignatureCopiedFromAnotherCertificate() throws Exception {
    Signature copied = serverKey.sign(new byte[] {1});
    SigningKey foreignKey =
        new SigningKey() {
          @Override
          public PublicKey getPublicKey() {
            return serverKey.getPublicKey();
          }

          @Override
          public Signature sign(byte[] message) {
            return copied;
          }
        };
    var certificate =
        IdentityCertificates.createCertificate(
            KeyPairGenerator.getInstance("EC").generateKeyPair(), foreignKey, new byte[0]);

    assertThatThrownBy(() -> IdentityCertificates.verifyCertificate(certificate))
        .hasMessageContaining("did not sign");
  }

  @Test
  void bindsAnAccessTokenToItsChainReplicaAndLifetime() {
    Instant now = Instant.ofEpochSecond(1_000_000);
    PublicKey replica = serverKey.getPublicKey();
    PublicKey key = clientKey.getPublicKey();
    var verifier = new CertificateVerifier(Digest.ZERO, LibraryVerifier.INSTANCE);
    var token =
        AccessToken.parseHeader(
            AccessToken.sign(Digest.ZERO, replica, 7, now.plusSeconds(60), clientKey)
                .formatHeader());

    token.verify(verifier, replica, key, now);
    assertThatThrownBy(() -> token.verify(verifier, key, key, now))
        .hasMessageContaining("not signed");
    assertThatThrownBy(
            () ->
                token.verify(
                    new CertificateVerifier(Merkle.EMPTY_ROOT, LibraryVerifier.INSTANCE),
                    replica,
                    key,
                    now))
        .hasMessageContaining("not signed");
    assertThatThrownBy(
            () ->
                new AccessToken(8, token.expirySeconds(), token.signature())
                    .verify(verifier, replica, key, now))
        .hasMessageContaining("not signed");
    assertThatThrownBy(() -> token.verify(verifier, replica, key, now.plusSeconds(60)))
        .hasMessageContaining("expires in 0 s");
    assertThatThrownBy(() -> token.verify(verifier, replica, key, now.minusSeconds(3_600)))
        .hasMessageContaining("expires in 3660 s");
    assertThatThrownBy(() -> AccessToken.parseHeader("Bearer xyz"))
        .isInstanceOf(InvalidDataException.class);
  }

  /** Returns the server's handler, or throws the failure of the end that refused. */
  private SslHandler runHandshake(PublicKey pinnedKey, Predicate<RemoteIdentity> isAccepted) {
    SslHandler serverHandler =
        server.createMutualServerContext(isAccepted).newHandler(ByteBufAllocator.DEFAULT);
    var serverChannel = new EmbeddedChannel(serverHandler);
    var clientChannel =
        new EmbeddedChannel(
            client.createMutualClientContext(pinnedKey).newHandler(ByteBufAllocator.DEFAULT));
    for (int flight = 0; flight < 3; flight++) {
      transferMessages(clientChannel, serverChannel);
      transferMessages(serverChannel, clientChannel);
    }
    assertThat(serverHandler.handshakeFuture().isSuccess()).isTrue();
    return serverHandler;
  }

  private static void transferMessages(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object message = source.readOutbound(); message != null; message = source.readOutbound()) {
      target.writeInbound(message);
    }
  }
}

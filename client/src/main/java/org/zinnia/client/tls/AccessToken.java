package org.zinnia.client.tls;

import io.grpc.Metadata;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/**
 * Authenticates calls as one gateway, or as a bank's admin identity. It is bound to one replica's
 * transport key, so that replica cannot use it at another.
 */
public record AccessToken(int gatewayId, long expirySeconds, Signature signature) {
  public static final Metadata.Key<String> HEADER =
      Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER);

  /** A replica refuses a token that expires later than this from now. */
  public static final Duration MAXIMUM_LIFETIME = Duration.ofHours(1);

  private static final String SCHEME = "Bearer ";
  private static final int FORMAT_VERSION = 1;
  private static final int PURPOSE = 1;

  public static AccessToken sign(
      Digest chainId, PublicKey transportKey, int gatewayId, Instant expiry, SigningKey key) {
    long expirySeconds = expiry.getEpochSecond();
    return new AccessToken(
        gatewayId,
        expirySeconds,
        key.sign(createSignedBytes(chainId, transportKey, gatewayId, expirySeconds)));
  }

  /**
   * Throws {@link InvalidDataException} unless {@code header} has the form of {@link
   * #formatHeader}.
   */
  public static AccessToken parseHeader(String header) {
    InvalidDataException.require(
        header.matches(SCHEME + "[0-9a-f]{154}"),
        "authorization is not \"Bearer\" and 154 hexadecimal digits");
    return ByteReader.decode(
        HexFormat.of().parseHex(header, SCHEME.length(), header.length()),
        reader -> {
          reader.readVersion("access token", FORMAT_VERSION);
          return new AccessToken(
              reader.readInt(), reader.readCounter("expirySeconds"), reader.readSignature());
        });
  }

  public String formatHeader() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeInt(gatewayId)
            .writeLong(expirySeconds)
            .writeSignature(signature);
    return SCHEME + HexFormat.of().formatHex(writer.toBytes());
  }

  /**
   * Throws {@link InvalidDataException} unless {@code key} signed this token and it is valid at
   * {@code now}.
   */
  public void verify(
      CertificateVerifier verifier, PublicKey transportKey, PublicKey key, Instant now) {
    long remainingSeconds = expirySeconds - now.getEpochSecond();
    InvalidDataException.require(
        remainingSeconds > 0 && remainingSeconds <= MAXIMUM_LIFETIME.toSeconds(),
        "the access token expires in %d s by the replica's clock, expected 1..%d",
        remainingSeconds,
        MAXIMUM_LIFETIME.toSeconds());
    byte[] message = createSignedBytes(verifier.chainId(), transportKey, gatewayId, expirySeconds);
    InvalidDataException.require(
        verifier.signatureVerifier().verify(key, message, signature),
        "the access token is not signed by the key of gateway %s for this chain and replica",
        Ids.formatGatewayId(gatewayId));
  }

  private static byte[] createSignedBytes(
      Digest chainId, PublicKey transportKey, int gatewayId, long expirySeconds) {
    return Domain.TLS_IDENTITY
        .createWriter()
        .writeByte(PURPOSE)
        .write(chainId)
        .writeKey(transportKey)
        .writeInt(gatewayId)
        .writeLong(expirySeconds)
        .toBytes();
  }
}

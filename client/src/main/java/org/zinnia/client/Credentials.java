package org.zinnia.client;

import io.grpc.Metadata;
import java.time.Duration;
import java.time.Instant;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** A registered gateway and its key, or {@link Ids#createAdminId} and that bank's admin key. */
public record Credentials(int gatewayId, SigningKey key) {
  /** Half of the maximum tolerates the same clock difference in both directions. */
  private static final Duration TOKEN_LIFETIME = AccessToken.MAXIMUM_LIFETIME.dividedBy(2);

  public Metadata createHeaders(Digest chainId, ReplicaIdentity replica, Instant now) {
    Instant expiry = now.plus(TOKEN_LIFETIME);
    Metadata headers = new Metadata();
    headers.put(
        AccessToken.HEADER,
        AccessToken.sign(chainId, replica.transportKey(), gatewayId, expiry, key).formatHeader());
    return headers;
  }
}

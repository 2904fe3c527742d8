package org.zinnia.consensus.api;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.release.Release;

/**
 * Everything from which a replica is constructed.
 *
 * @param trust the supplied trust anchor, with the last state given to {@link
 *     Environment#saveTrustState}; the core adds the records of its store
 * @param replicaKeys the keys that this machine may sign with: none for a plain observer, two while
 *     its seat is being re-keyed. It signs only with a key that holds a seat.
 * @param signerState the last state given to {@link Environment#syncStorage}, the result of {@code
 *     SignerState.createInitial().encode()} for a new key, or null if it is lost or corrupt
 */
@SuppressWarnings("ArrayRecordComponent")
public record ReplicaSetup(
    ReplicaConfig config,
    TrustState trust,
    PublicKey transportKey,
    List<SigningKey> replicaKeys,
    byte @Nullable [] signerState,
    ChainStore store,
    Environment environment,
    ReplicaListener listener,
    Release release) {
  /** Sets up a replica of the current release. */
  public ReplicaSetup(
      ReplicaConfig config,
      TrustState trust,
      PublicKey transportKey,
      List<SigningKey> replicaKeys,
      byte @Nullable [] signerState,
      ChainStore store,
      Environment environment,
      ReplicaListener listener) {
    this(
        config,
        trust,
        transportKey,
        replicaKeys,
        signerState,
        store,
        environment,
        listener,
        Release.CURRENT);
  }
}

package org.zinnia.consensus.signer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.TrustState;

/** An environment in which the test decides when each sync completes. */
final class ManualStorage implements Environment {
  private byte[] durableState = SignerState.createInitial().encode();
  private byte @Nullable [] pendingState;
  private @Nullable Runnable pendingCallback;

  @Override
  public void syncStorage(byte @Nullable [] signerState, Runnable onDurable) {
    assertThat(pendingCallback).as("outstanding sync").isNull();
    pendingState = signerState;
    pendingCallback = onDurable;
  }

  boolean isSyncing() {
    return pendingCallback != null;
  }

  boolean isWritingState() {
    return isSyncing() && pendingState != null;
  }

  void completeSync() {
    Runnable callback = pendingCallback;
    pendingCallback = null;
    durableState = pendingState == null ? durableState : pendingState;
    callback.run();
  }

  /** Discards the outstanding sync, as a power loss does. */
  void discardSync() {
    pendingCallback = null;
  }

  SignerState loadState() {
    return ByteReader.decode(durableState, SignerState::read);
  }

  @Override
  public void saveTrustState(TrustState trust) {
    throw new UnsupportedOperationException();
  }

  @Override
  public long getTimeMillis() {
    return 0;
  }

  @Override
  public long getWallClockMillis() {
    throw new UnsupportedOperationException();
  }

  @Override
  public long createNonce() {
    throw new UnsupportedOperationException();
  }

  @Override
  public void send(List<PublicKey> peers, Message message) {
    throw new UnsupportedOperationException();
  }

  @Override
  public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
    throw new UnsupportedOperationException();
  }
}

package org.zinnia.transport.tcp;

import io.netty.channel.Channel;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.RemoteIdentity;
import org.zinnia.protocol.release.UpgradeApproval;

/** Receives the results of handshakes, on the channel's loop. An exception closes the channel. */
public interface HandshakeListener {
  /** A dialer has sent {@code localPreface}. An acceptor must send it once it admits the peer. */
  record Result(
      Channel channel,
      RemoteIdentity identity,
      boolean isDialer,
      Preface localPreface,
      Preface remotePreface) {}

  /** Adds the handlers that receive the bytes after the preface. */
  void completeHandshake(Result result);

  void recordIncompatibleVersion(RemoteIdentity identity, int version);

  /** Returns what an acceptor sends to a dialer of a lower version, or null. */
  @Nullable UpgradeApproval getUpgradeApproval();

  void onUpgradeApproval(RemoteIdentity identity, UpgradeApproval approval);
}

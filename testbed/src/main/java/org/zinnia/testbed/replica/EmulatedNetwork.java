package org.zinnia.testbed.replica;

import io.netty.channel.Channel;
import io.netty.channel.socket.DatagramChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.PeerAccess;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.WanProfile;
import org.zinnia.testbed.wan.DatagramShaper;
import org.zinnia.testbed.wan.LinkConditions;
import org.zinnia.testbed.wan.PacketPath;
import org.zinnia.testbed.wan.StreamShaper;
import org.zinnia.testbed.wan.Uplink;
import org.zinnia.transport.api.SocketHook;

/** Applies the WAN profile and the current link conditions to one replica's outbound packets. */
final class EmulatedNetwork implements SocketHook {
  private final Map<PublicKey, Integer> banksByTransportKey = new HashMap<>();
  private final WanProfile profile;
  private final Uplink uplink;
  private final UplinkMeter meter = new UplinkMeter();
  private final int localBank;
  private final boolean isPermanentlyIdeal;
  private volatile ControlMessage conditions;

  /** Without {@code receivesEvents}, the profile {@code none} leaves the sockets untouched. */
  EmulatedNetwork(
      ClusterSpecification specification,
      int replica,
      ControlMessage conditions,
      boolean receivesEvents) {
    ClusterShape shape = specification.shape();
    profile = specification.wan();
    uplink = new Uplink(profile.bandwidthMegabits());
    localBank = shape.getBank(replica);
    isPermanentlyIdeal = !receivesEvents && profile.equals(WanProfile.NONE);
    this.conditions = conditions;
    TestKeys keys = new TestKeys(specification.keySeed());
    for (int peer = 0; peer < Ids.MAXIMUM_BANK_COUNT; peer++) {
      banksByTransportKey.put(
          keys.deriveKey(TestKeys.Role.TRANSPORT, peer).getPublicKey(), shape.getBank(peer));
    }
  }

  void setConditions(ControlMessage conditions) {
    this.conditions = conditions;
  }

  @Override
  public boolean allowsConnection(PublicKey peer) {
    Integer bank = banksByTransportKey.get(peer);
    return bank == null || !conditions.unreachablePeers().contains(bank);
  }

  @Override
  public void initializeChannel(PublicKey peer, Channel channel) {
    Integer bank = banksByTransportKey.get(peer);
    if (bank != null && !isPermanentlyIdeal) {
      addShaper(bank, channel);
    }
    channel.pipeline().addLast(meter);
  }

  long getSentBytes() {
    return meter.getByteCount();
  }

  private void addShaper(int bank, Channel channel) {
    PacketPath path = new PacketPath(profile, localBank, bank, uplink, new SplittableRandom());
    channel
        .pipeline()
        .addLast(
            channel instanceof DatagramChannel
                ? new DatagramShaper(path, new PeerConditions(bank))
                : new StreamShaper(path, new PeerConditions(bank)));
  }

  /**
   * Adds one-way partitions to {@code interceptor}. They discard messages instead of packets,
   * because without acknowledgements the other direction would stop too.
   */
  MessageInterceptor addOneWayPartitions(MessageInterceptor interceptor) {
    return new MessageInterceptor() {
      @Override
      public void onStart(PeerAccess access) {
        interceptor.onStart(access);
      }

      @Override
      public @Nullable Message interceptOutbound(PublicKey peer, Message message) {
        return interceptor.interceptOutbound(peer, message);
      }

      @Override
      public @Nullable Message interceptInbound(PublicKey peer, Message message) {
        Integer bank = banksByTransportKey.get(peer);
        return bank != null && conditions.blockedSenders().contains(bank)
            ? null
            : interceptor.interceptInbound(peer, message);
      }

      @Override
      public void onPeerConnected(PublicKey peer) {
        interceptor.onPeerConnected(peer);
      }

      @Override
      public void onPeerDisconnected(PublicKey peer) {
        interceptor.onPeerDisconnected(peer);
      }
    };
  }

  private final class PeerConditions implements LinkConditions {
    private final int bank;

    PeerConditions(int bank) {
      this.bank = bank;
    }

    @Override
    public boolean isCut() {
      return conditions.unreachablePeers().contains(bank);
    }

    @Override
    public boolean isUdpBlocked() {
      ControlMessage current = conditions;
      return current.udpBlockedReplicas().contains(bank)
          || current.udpBlockedReplicas().contains(localBank);
    }

    @Override
    public long getExtraDelayMicros() {
      return 1000L * conditions.extraDelayMillis();
    }
  }
}

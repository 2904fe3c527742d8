package org.zinnia.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.transport.TestEndpoint.waitUntil;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Errors;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.io.NettyTransport;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.transport.api.Lane;

/** Transports on real loopback sockets. UDP needs Linux. */
@EnabledOnOs(OS.LINUX)
class PeerTransportTest {
  private final List<TestIdentity> banks =
      Stream.generate(TestIdentity::generate).limit(3).toList();
  private final Genesis genesis = TestIdentity.createGenesis("test", banks);
  private final List<TestEndpoint> endpoints = new ArrayList<>();

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(TestEndpoint::close);
  }

  @ParameterizedTest
  @CsvSource({"0,false", "3,false", "0,true"})
  void deliversControlMessagesInOrderAndLongMessagesWhole(int workerCount, boolean isUdpBlocked)
      throws IOException {
    var first = startMember(0, workerCount);
    first.isUdpBlocked = isUdpBlocked;
    var second = startMember(1, workerCount);
    var third = startMember(2, workerCount);
    first.waitForPeer(second);
    first.waitForPeer(third);
    if (!isUdpBlocked) {
      first.waitForDatagramPath(second);
      first.waitForDatagramPath(third);
    }

    first.sendMessages(second, Lane.CONTROL, createNumbers(5_000));
    assertThat(second.takeMessages(5_000)).isEqualTo(createNumbers(5_000));

    for (Lane lane : Lane.values()) {
      var messages =
          Stream.of(1, 1_432, 1_433, 300_000, lane.limitBytes)
              .map(PeerTransportTest::createRandomMessage)
              .toList();
      third.sendMessages(first, lane, messages);
      assertThat(first.takeMessages(5).containsAll(messages)).isTrue();
    }
    assertThat(first.datagramPeers.isEmpty() || !isUdpBlocked).isTrue();
    assertThat(first.counters.disconnections.sum()).isZero();
  }

  @Test
  void fallsBackToTcpAndReturnsWithoutLosingAMessage() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForDatagramPath(second);

    first.isUdpBlocked = true;
    first.sendMessages(second, Lane.CONTROL, createNumbers(500));
    assertThat(second.takeMessages(500)).isEqualTo(createNumbers(500));
    waitUntil("TCP", () -> first.datagramPeers.isEmpty() && second.datagramPeers.isEmpty());
    assertThat(first.transport.listConnections().getFirst().statistics().fallbacks()).isPositive();

    first.isUdpBlocked = false;
    first.waitForDatagramPath(second);
    first.sendMessages(second, Lane.CONTROL, createNumbers(3));
    assertThat(second.takeMessages(3)).isEqualTo(createNumbers(3));
    assertThat(first.counters.disconnections.sum()).isZero();
  }

  @Test
  void reconnectsAfterARestartAndAfterATimeout() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForPeer(second);

    second.close();
    waitUntil("disconnection", first.connectedPeers::isEmpty);
    var restarted = startMember(1, 0);
    first.waitForDatagramPath(restarted);

    restarted.isReachable = false;
    waitUntil(
        "timeout", () -> first.connectedPeers.isEmpty() && restarted.connectedPeers.isEmpty());
    restarted.isReachable = true;
    first.waitForDatagramPath(restarted);
    first.sendMessages(restarted, Lane.CONTROL, createNumbers(1));
    assertThat(restarted.takeMessages(1)).isEqualTo(createNumbers(1));
  }

  @Test
  void stopsDecodingAPausedPeerWhoseBacklogDoesNotDelayItsOtherLane() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForPeer(second);
    second.pausedPeers.add(first.key);

    first.sendMessages(second, Lane.BULK, Collections.nCopies(40, createRandomMessage(1 << 20)));
    first.sendMessages(second, Lane.CONTROL, createNumbers(1));
    second.sendMessages(first, Lane.CONTROL, createNumbers(1));

    assertThat(first.takeMessages(1)).isEqualTo(createNumbers(1));
    assertThat(first.counters.droppedFrames.sum()).isEqualTo(24);
    assertThat(second.decodedCount).hasValue(0);

    first.sendMessages(second, Lane.BATCH, Collections.nCopies(2, createRandomMessage(3 << 20)));
    first.runOnCore(
        () -> assertThat(first.transport.getQueuedBytes(second.key, Lane.BATCH)).isPositive());

    second.pausedPeers.clear();
    assertThat(second.takeMessages(19).subList(0, 3)).containsAll(createNumbers(1));
    first.runOnCore(
        () -> assertThat(first.transport.getQueuedBytes(second.key, Lane.BATCH)).isZero());
  }

  @Test
  void closesOnlyThePeerThatHoldsMostWhenTheBuffersAreFull() throws IOException {
    var receiver = startMember(0, 0);
    // On TCP the senders ignore the pause, as faulty ones would.
    receiver.isUdpBlocked = true;
    var small = startMember(1, 0);
    var large = startMember(2, 0);
    for (TestEndpoint sender : List.of(small, large)) {
      receiver.waitForPeer(sender);
      receiver.pausedPeers.add(sender.key);
    }
    List<ByteBuffer> messages = Collections.nCopies(15, createRandomMessage(1 << 20));

    small.sendMessages(receiver, Lane.BULK, messages);
    large.sendMessages(receiver, Lane.BULK, messages);
    large.sendMessages(receiver, Lane.REQUIRED, messages);

    waitUntil("disconnection", () -> large.counters.disconnections.sum() > 0);
    receiver.pausedPeers.remove(small.key);
    assertThat(receiver.takeMessages(15)).isEqualTo(messages);
    assertThat(small.counters.disconnections.sum()).isZero();
  }

  /** On UDP a paused receiver offers no window, so the messages stay in the sender's buffers. */
  @Test
  void closesOnlyTheUdpPeerWithTheLargestBacklogWhenTheBuffersAreFull() throws IOException {
    var sender = startMember(0, 0);
    var small = startMember(1, 0);
    var large = startMember(2, 0);
    for (TestEndpoint receiver : List.of(small, large)) {
      sender.waitForDatagramPath(receiver);
      receiver.pausedPeers.add(sender.key);
    }
    List<ByteBuffer> messages = Collections.nCopies(15, createRandomMessage(1 << 20));

    sender.sendMessages(small, Lane.BULK, messages);
    sender.sendMessages(large, Lane.BULK, messages);
    sender.sendMessages(large, Lane.REQUIRED, messages);

    waitUntil("disconnection", () -> large.counters.disconnections.sum() > 0);
    small.pausedPeers.clear();
    assertThat(small.takeMessages(15)).isEqualTo(messages);
    assertThat(small.counters.disconnections.sum()).isZero();
  }

  @Test
  void servesAQuietPeerBeforeTheBacklogOfAFloodingPeer() throws IOException {
    var receiver = startMember(0, 0);
    var flooder = startMember(1, 0);
    var quietPeer = startMember(2, 0);
    receiver.waitForDatagramPath(flooder);
    receiver.waitForDatagramPath(quietPeer);

    // While the receiver's only thread is occupied, the frames of both peers reach its sockets.
    receiver.runOnCore(
        () -> {
          flooder.sendMessages(receiver, Lane.CONTROL, createNumbers(20_000));
          quietPeer.sendMessages(receiver, Lane.CONTROL, createNumbers(1));
        });
    waitUntil("all messages", () -> receiver.received.size() == 20_001);

    assertThat(receiver.received.stream().limit(2_000).map(TestEndpoint.Received::peer))
        .contains(quietPeer.key);
  }

  @Test
  void pausesDecodingWhileTheCoreIsBehind() throws IOException {
    var receiver = startMember(0, 1);
    var sender = startMember(1, 0);
    receiver.waitForPeer(sender);

    receiver.runOnCore(
        () -> {
          sender.sendMessages(receiver, Lane.CONTROL, createNumbers(30_000));
          // The lanes are served fairly, so this one is decoded while the other is paused.
          waitUntil("decoding", () -> receiver.decodedCount.get() >= 250);
          int decodedCount = receiver.decodedCount.get();
          sender.sendMessages(receiver, Lane.BULK, List.of(createRandomMessage(2 << 20)));
          waitUntil("the long message", () -> receiver.counters.receivedBytes.sum() > 2 << 20);
          assertThat(receiver.decodedCount).hasValueBetween(decodedCount, 300);
        });

    assertThat(receiver.takeMessages(30_001)).hasSize(30_001);
  }

  /** The observer is behind the seat's address translation, and listens on the same port number. */
  @Test
  void keepsTheUdpPathOfASeatWhoseAddressAnObserverShares() throws IOException {
    var keys = TestIdentity.generate();
    String address = banks.get(1).peerAddress().replace("127.0.0.1", "127.0.0.2");
    var standby =
        new TestIdentity(keys.adminKey(), keys.replicaKey(), keys.transportKey(), address);
    var observer =
        startEndpoint(
            genesis, standby, banks.get(1).signObserver(standby, genesis.computeChainId()), 0);
    observer.isReachable = false;
    observer.opensUdpSockets = false;
    var member = startMember(0, 0);
    var seat = startMember(1, 0);
    member.waitForDatagramPath(seat);

    observer.isReachable = true;
    member.waitForPeer(observer);
    member.sendMessages(observer, Lane.CONTROL, createNumbers(1));

    assertThat(observer.takeMessages(1)).isEqualTo(createNumbers(1));
    assertThat(member.udpSocketPeers).containsExactly(seat.key);
  }

  /** The numbers are those of EIO, ECONNREFUSED and EHOSTUNREACH. */
  @ParameterizedTest
  @CsvSource({"5,true", "111,false", "113,false"})
  void disablesSegmentationOnlyIfTheKernelRefusesIt(int errorNumber, boolean expected) {
    Epoll.ensureAvailability();
    var error = Errors.newIOException("sendmmsg", -errorNumber);
    assertThat(PeerDatagramSocket.isSegmentationRefused(error)).isEqualTo(expected);
  }

  @Test
  void readsPacketsFromAStreamOfSingleBytes() {
    var channel = new EmbeddedChannel(PacketStream.createDecoder());
    for (byte value : new byte[] {0, 2, 7, 8, 0, 0, 0, 1, 9}) {
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {value}));
    }

    assertThat(channel.inboundMessages())
        .map(packet -> ByteBufUtil.hexDump((ByteBuf) packet))
        .containsExactly("0708", "", "09");
    channel.finishAndReleaseAll();
  }

  @Test
  void skipsAMalformedMessageAndClosesOnAnInvalidPacketLength() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForPeer(second);

    first.sendMessages(
        second, Lane.CONTROL, List.of(ByteBuffer.allocate(0), createRandomMessage(9)));
    assertThat(second.takeMessages(1)).containsExactly(createRandomMessage(9));
    assertThat(second.counters.malformedFrames.sum()).isOne();
    assertThat(second.counters.disconnections.sum()).isZero();

    first.streamChannel.writeAndFlush(Unpooled.buffer().writeShort(1_449));
    waitUntil("disconnection", () -> second.counters.disconnections.sum() > 0);
    assertThat(second.counters.malformedFrames.sum()).isEqualTo(2);
  }

  @Test
  void refusesAndReportsAMemberWithAnotherProtocolVersion() throws IOException {
    var member = startMember(0, 0);
    var tls =
        TlsIdentity.create(banks.get(1).transportKey(), new byte[0])
            .createMutualClientContext(member.key);
    var loops = NettyTransport.createEventLoops("test-dialer", 1);
    try {
      var channel =
          new Bootstrap()
              .group(loops)
              .channel(NettyTransport.getChannelType())
              .handler(tls.newHandler(ByteBufAllocator.DEFAULT))
              .connect(SocketAddresses.resolveAddress(banks.get(0).peerAddress()))
              .syncUninterruptibly()
              .channel();
      // The preface of version 1: the version, a chain id and a lane.
      channel.writeAndFlush(Unpooled.buffer().writeByte(1).writeZero(33));
      waitUntil("refusal", () -> !channel.isActive());
    } finally {
      loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }
    assertThat(member.transport.getIncompatibleVersions()).isEqualTo(Map.of(1, 1));
    assertThat(member.connectedPeers).isEmpty();

    member.waitForPeer(startMember(1, 0));
    assertThat(member.transport.getIncompatibleVersions()).isEmpty();
  }

  @Test
  void admitsOnlyALimitedNumberOfObserversForEachBank() throws IOException {
    var member = startMember(0, 0);
    for (int index = 0; index < PeerTransport.MAXIMUM_OBSERVERS_PER_BANK; index++) {
      member.waitForDatagramPath(startObserver(1));
    }

    var excessObserver = startObserver(1);
    var otherBanksObserver = startObserver(2);
    member.waitForPeer(otherBanksObserver);
    waitUntil("refusal", () -> member.counters.refusedObservers.sum() > 0);

    assertThat(member.connectedPeers).doesNotContain(excessObserver.key);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "no statement",
        "foreign admin key",
        "forged signature",
        "statement of another key",
        "statement for a genesis ceremony",
        "statement for a rehearsal",
        "other chain"
      })
  void refusesAnUnauthorizedPeer(String defect) throws IOException {
    var member = startMember(0, 0);
    boolean isOtherChain = defect.equals("other chain");
    var nonMember = isOtherChain ? banks.get(1) : TestIdentity.generate();
    Digest chainId = genesis.computeChainId();
    var statement =
        switch (defect) {
          case "foreign admin key" -> nonMember.signObserver(nonMember, chainId);
          case "forged signature" ->
              MemberDocument.sign(
                  banks.get(1).signObserver(nonMember, chainId).member(),
                  chainId,
                  nonMember.adminKey());
          case "statement of another key" ->
              banks.get(1).signObserver(TestIdentity.generate(), chainId);
          case "statement for a genesis ceremony" -> banks.get(1).signObserver(nonMember, null);
          case "statement for a rehearsal" -> banks.get(1).signObserver(nonMember, Digest.ZERO);
          default -> null;
        };

    var endpoint =
        startEndpoint(
            isOtherChain ? TestIdentity.createGenesis("other", banks) : genesis,
            nonMember,
            statement,
            0);
    waitUntil(
        "refusal",
        () ->
            member.counters.failedHandshakes.sum() + endpoint.counters.failedHandshakes.sum() >= 4);

    assertThat(member.connectedPeers).isEmpty();
    assertThat(endpoint.connectedPeers).isEmpty();
  }

  private TestEndpoint startMember(int bank, int workerCount) throws IOException {
    return startEndpoint(genesis, banks.get(bank), null, workerCount);
  }

  private TestEndpoint startObserver(int bank) throws IOException {
    var observer = TestIdentity.generate();
    return startEndpoint(
        genesis, observer, banks.get(bank).signObserver(observer, genesis.computeChainId()), 0);
  }

  private TestEndpoint startEndpoint(
      Genesis chain, TestIdentity bank, MemberDocument statement, int workerCount)
      throws IOException {
    endpoints.add(new TestEndpoint(chain, bank, statement, workerCount));
    return endpoints.getLast();
  }

  private static List<ByteBuffer> createNumbers(int count) {
    return IntStream.range(0, count)
        .mapToObj(number -> ByteBuffer.allocate(Integer.BYTES).putInt(0, number))
        .toList();
  }

  private static ByteBuffer createRandomMessage(int length) {
    byte[] bytes = new byte[length];
    new Random(length).nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }
}

package org.zinnia.node.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.LinkShaper;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;

class PeerTransportTest {
  private final TestNetwork network = TestNetwork.generate(3);
  private final List<TestEndpoint> endpoints = new ArrayList<>();

  @AfterEach
  void closeEndpoints() {
    endpoints.forEach(TestEndpoint::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void deliversEachLaneInOrderAndChecksBatches(int workerCount) throws IOException {
    var first = startMember(0, workerCount);
    var second = startMember(1, workerCount);
    first.waitForPeer(second);

    first.sendMessages(second, createHellos(5_000));
    assertThat(second.takeMessages(5_000)).isEqualTo(createHellos(5_000));

    var batches =
        Stream.of(1, Batch.MAXIMUM_ENTRY_COUNT, 7, 3_000)
            .map(PeerTransportTest::createBatchMessage)
            .toList();
    second.sendMessages(first, batches);
    var receivedBatches =
        first.takeMessages(4).stream()
            .map(message -> ((DisseminationMessage.BatchMessage) message).batch())
            .toList();
    assertThat(receivedBatches)
        .extracting(Batch::getDigest)
        .isEqualTo(batches.stream().map(message -> message.batch().getDigest()).toList());
    assertThat(first.checkedBatches).containsAll(receivedBatches);
  }

  @Test
  void keepsOrderUnderRandomDelaysAndDropsFramesOnRequest() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForPeer(second);
    var random = new Random(1);

    first.delayMicros = () -> LinkShaper.DROP;
    first.sendMessages(second, List.of(new GossipMessage.Hello(-1)));
    first.delayMicros = () -> random.nextBoolean() ? 0 : random.nextInt(50_000);
    first.sendMessages(second, createHellos(500));

    assertThat(second.takeMessages(500)).isEqualTo(createHellos(500));
  }

  @Test
  void reconnectsAfterARestartAndAfterATimeout() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForPeer(second);

    second.close();
    waitUntil("disconnection", first.connectedPeers::isEmpty);
    var restarted = startMember(1, 0);
    first.waitForPeer(restarted);

    restarted.isReachable = false;
    waitUntil(
        "timeout", () -> first.connectedPeers.isEmpty() && restarted.connectedPeers.isEmpty());
    restarted.isReachable = true;
    first.waitForPeer(restarted);
    first.sendMessages(restarted, createHellos(1));
    assertThat(restarted.takeMessages(1)).isEqualTo(createHellos(1));
  }

  @Test
  void stopsReadingAQuarantinedPeerWhoseBacklogDoesNotDelayItsOtherLane() throws IOException {
    var first = startMember(0, 0);
    var second = startMember(1, 0);
    first.waitForPeer(second);
    second.quarantinedPeers.add(first.key);

    first.sendMessages(
        second, Collections.nCopies(40, createBatchMessage(Batch.MAXIMUM_ENTRY_COUNT)));
    long droppedCount = first.counters.droppedFrames.sum();
    first.sendMessages(second, createHellos(1));
    second.sendMessages(first, createHellos(1));

    assertThat(first.takeMessages(1)).isEqualTo(createHellos(1));
    assertThat(droppedCount).isBetween(20L, 30L).isEqualTo(first.counters.droppedFrames.sum());
    assertThat(second.counters.receivedFrames.sum()).isZero();

    second.quarantinedPeers.clear();
    assertThat(second.takeMessages(41 - (int) droppedCount).subList(0, 3))
        .contains(new GossipMessage.Hello(0));
  }

  @Test
  void servesAQuietPeerBeforeTheBacklogOfAFloodingPeer() throws IOException {
    var receiver = startMember(0, 0);
    var flooder = startMember(1, 0);
    var quietPeer = startMember(2, 0);
    receiver.waitForPeer(flooder);
    receiver.waitForPeer(quietPeer);

    // While the receiver's only thread is occupied, the frames of both peers reach its sockets.
    receiver.runOnCore(
        () -> {
          flooder.sendMessages(receiver, createHellos(20_000));
          quietPeer.sendMessages(receiver, createHellos(1));
        });
    waitUntil("all messages", () -> receiver.received.size() == 20_001);

    assertThat(receiver.received.stream().limit(2_000).map(TestEndpoint.Received::peer))
        .contains(quietPeer.key);
  }

  @Test
  void admitsOnlyALimitedNumberOfObserversForEachBank() throws IOException {
    var member = startMember(0, 0);
    for (int index = 0; index < PeerTransport.MAXIMUM_OBSERVERS_PER_BANK; index++) {
      member.waitForPeer(startObserver(1));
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
        "other chain"
      })
  void refusesAnUnauthorizedPeer(String defect) throws IOException {
    var member = startMember(0, 0);
    var stranger =
        defect.equals("other chain") ? network.banks().get(1) : TestNetwork.Bank.generate();
    var genesis = network.genesis();
    var statement =
        switch (defect) {
          case "foreign admin key" ->
              MemberDocument.sign(
                  stranger.createMember(stranger.adminKey().getPublicKey()), stranger.adminKey());
          case "forged signature" ->
              MemberDocument.sign(network.signObserver(1, stranger).member(), stranger.adminKey());
          case "statement of another key" -> network.signObserver(1, TestNetwork.Bank.generate());
          default -> null;
        };
    if (defect.equals("other chain")) {
      genesis = new Genesis("other", genesis.members(), genesis.gateways(), genesis.accounts());
    }

    var endpoint = startEndpoint(genesis, stranger, statement, 0);
    waitUntil(
        "refusal",
        () ->
            member.counters.failedHandshakes.sum() + endpoint.counters.failedHandshakes.sum() >= 4);

    assertThat(member.connectedPeers).isEmpty();
    assertThat(endpoint.connectedPeers).isEmpty();
  }

  private TestEndpoint startMember(int bank, int workerCount) throws IOException {
    return startEndpoint(network.genesis(), network.banks().get(bank), null, workerCount);
  }

  private TestEndpoint startObserver(int bank) throws IOException {
    var observer = TestNetwork.Bank.generate();
    return startEndpoint(network.genesis(), observer, network.signObserver(bank, observer), 0);
  }

  private TestEndpoint startEndpoint(
      Genesis genesis, TestNetwork.Bank bank, MemberDocument statement, int workerCount)
      throws IOException {
    endpoints.add(
        new TestEndpoint(genesis, bank.transportKey(), statement, bank.peerAddress(), workerCount));
    return endpoints.getLast();
  }

  private static List<GossipMessage.Hello> createHellos(int count) {
    return LongStream.range(0, count).mapToObj(GossipMessage.Hello::new).toList();
  }

  private static DisseminationMessage.BatchMessage createBatchMessage(int entryCount) {
    byte[] entries = new byte[entryCount * Entry.LENGTH];
    new Random(entryCount).nextBytes(entries);
    return new DisseminationMessage.BatchMessage(new Batch(0, 0, entries));
  }
}

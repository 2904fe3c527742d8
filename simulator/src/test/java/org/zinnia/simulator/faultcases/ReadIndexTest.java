package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage.ReadIndexRequest;
import org.zinnia.consensus.message.GossipMessage.ReadIndexResponse;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.committee.BankSet;

/** A confirmed read has every block that any replica had committed before it. */
class ReadIndexTest {
  private static final BankSet MALICIOUS = BankSet.of(5, 6);

  private final ScriptedCluster script = new ScriptedCluster(7, MALICIOUS);

  @ParameterizedTest
  @ValueSource(longs = {0, 1L << 40})
  void waitsForTheMissedBlocksWhateverHeightTheFaultySeatsClaim(long claimedHeight) {
    script.runUnderLoad(5);
    script.rewriteMessages(
        MALICIOUS,
        message ->
            message instanceof ReadIndexResponse response
                ? new ReadIndexResponse(response.nonce(), response.epoch(), claimedHeight)
                : message);
    int reader = selectReader();
    long endMillis = script.simulation.getTimeMillis() + 1_000;
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == reader
                && script.simulation.getTimeMillis() < endMillis
                && !(message instanceof ReadIndexResponse));
    script.simulation.runFor(700);
    long savedHeight = script.getHeight(5);
    assertThat(script.getHeight(reader)).isLessThan(savedHeight);

    assertThat(awaitResult(startRead(reader))).isTrue();

    assertThat(script.getHeight(reader)).isGreaterThanOrEqualTo(savedHeight);
  }

  @Test
  void failsAtTheTimeoutWithTheAnswersToAnEarlierRound() {
    script.runUnderLoad(5);
    List<Message> responses = new ArrayList<>();
    script.dropMessages(
        (_, _, message) -> message instanceof ReadIndexResponse && !responses.add(message));
    assertThat(awaitResult(startRead(0))).isTrue();
    script.dropMessages((_, _, message) -> message instanceof ReadIndexRequest);
    Message earlier = responses.getFirst();
    script.rewriteMessages(
        script.getBanks(), message -> message instanceof OrderingMessage.Pong ? earlier : message);

    assertThat(awaitResult(startRead(0))).isFalse();

    assertThat(script.getStatus(0).isWritable()).isTrue();
  }

  @Test
  void repeatsALostRequest() {
    script.runUnderLoad(5);
    script.dropMessages((_, _, message) -> message instanceof ReadIndexRequest);
    var read = startRead(0);
    script.simulation.runFor(1_000);
    assertThat(read).isNotDone();

    script.removeFilters();

    assertThat(awaitResult(read)).isTrue();
  }

  @Test
  void getsNoAnswerFromSeatsThatHaveFrozen() {
    script.runUnderLoad(5);
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == 0 && !(message instanceof ReadIndexResponse));
    script.proveEquivocation(MALICIOUS, 1);
    script.runUntilAll(ScriptedCluster.createRange(1, 5), ReplicaStatus::isStale);
    assertThat(script.getStatus(0).isWritable()).isTrue();

    assertThat(awaitResult(startRead(0))).isFalse();
  }

  @Test
  void sharesOneRoundAmongSimultaneousReads() {
    script.runUnderLoad(5);
    List<Message> requests = new ArrayList<>();
    script.dropMessages(
        (_, _, message) -> message instanceof ReadIndexRequest && !requests.add(message));

    var reads = IntStream.range(0, 1_000).mapToObj(_ -> startRead(0)).toList();

    assertThat(reads).allMatch(this::awaitResult);
    assertThat(requests.stream().distinct()).hasSize(1);
  }

  private int selectReader() {
    return script.getStatus(0).leader() == 0 ? 1 : 0;
  }

  private CompletableFuture<Boolean> startRead(int bank) {
    var result = new CompletableFuture<Boolean>();
    script.getHost(bank).callReplica(replica -> replica.confirmRead(result::complete));
    return result;
  }

  private boolean awaitResult(CompletableFuture<Boolean> read) {
    script.runUntil(read::isDone);
    return read.join();
  }
}

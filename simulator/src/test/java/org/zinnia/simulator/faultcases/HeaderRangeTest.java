package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.world.ClusterOptions;

/** The headers of the other branch come in ranges, which a history root authenticates. */
class HeaderRangeTest {
  private static final BankSet HONEST = BankSet.of(0, 1, 2, 3);
  private static final int FORK_LENGTH = 70;

  private final ScriptedCluster script = TwinFork.createCluster();
  private final TwinFork fork = startLongFork();

  @Test
  void requestsAllRangesBeforeTheFirstAnswerAndWalksNoneOfThem() {
    long walkLimit = script.getHeight(TwinFork.WINNER) - FORK_LENGTH / 2;
    Set<Long> earlyHeights = new HashSet<>();
    List<SyncMessage.RangeResponse> responses = new ArrayList<>();
    fork.healFork();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.getBank() == TwinFork.DISPLACED
              && message instanceof SyncMessage.RangeRequest request
              && responses.isEmpty()) {
            earlyHeights.add(request.height());
          } else if (receiver.getBank() == TwinFork.DISPLACED
              && message instanceof SyncMessage.RangeResponse response) {
            responses.add(response);
          }
          return message instanceof SyncMessage.HeaderResponse response
              && response.headers().stream().anyMatch(header -> header.height() < walkLimit)
              && script.getStatus(receiver.getBank()).epoch() == 0;
        });

    script.runUntilWritable(HONEST, 1);

    assertThat(earlyHeights).hasSizeGreaterThan(2);
    assertThat(script.getRejections()).isEmpty();
  }

  /** Without ranges, the walk must find the other holder by itself. */
  @ParameterizedTest
  @CsvSource({"0, true", "1, true", "0, false", "1, false"})
  void linksTheBranchBeforeTheTimeoutOfASilentHolder(int silentHolder, boolean hasRanges) {
    List<Long> requestMillis = new ArrayList<>();
    List<Long> contentMillis = new ArrayList<>();
    fork.healFork();
    script.dropMessages(
        (sender, receiver, message) -> {
          boolean isRange = message instanceof SyncMessage.RangeRequest;
          boolean isForHeaders = isRange || message instanceof SyncMessage.HeaderRequest;
          if (sender.getBank() != TwinFork.DISPLACED) {
            return false;
          }
          if (isForHeaders && receiver.getBank() == silentHolder) {
            requestMillis.add(script.simulation.getTimeMillis());
          } else if (message instanceof SyncMessage.ContentRequest) {
            contentMillis.add(script.simulation.getTimeMillis());
          }
          return isForHeaders && (receiver.getBank() == silentHolder || (isRange && !hasRanges));
        });

    script.runUntil(() -> !contentMillis.isEmpty());

    assertThat(contentMillis.getFirst() - requestMillis.getFirst())
        .isLessThan(Timeouts.of(ClusterOptions.DEFAULT_CONFIG, 0).getRequestMillis());
  }

  @ParameterizedTest
  @ValueSource(strings = {"silent", "unknown", "other branch"})
  void recoversIfNoHolderServesACorrectRange(String answer) {
    List<SyncMessage.RangeResponse> responses = new ArrayList<>();
    fork.healFork();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (!(message instanceof SyncMessage.RangeResponse response)) {
            return false;
          }
          responses.add(response);
          if (!answer.equals("silent")) {
            script.injectMessage(
                sender.getBank(),
                BankSet.of(receiver.getBank()),
                answer.equals("unknown")
                    ? new SyncMessage.RangeResponse(response.height(), null, List.of(), List.of())
                    : replaceHeaders(response, receiver.getBank()));
          }
          return true;
        });

    script.runUntilWritable(HONEST, 1);

    assertThat(responses).isNotEmpty();
    assertThat(script.getRejections().stream().anyMatch(line -> line.contains("history root")))
        .isEqualTo(answer.equals("other branch"));
  }

  /** These headers are a chain, and only the history path shows that it is the wrong one. */
  private SyncMessage.RangeResponse replaceHeaders(SyncMessage.RangeResponse response, int bank) {
    var disk = script.getHost(bank).getDisk();
    if (disk.getCommittedId(response.height()) == null) {
      return response;
    }
    return new SyncMessage.RangeResponse(
        response.height(),
        response.tip(),
        response.path(),
        response.headers().stream()
            .map(header -> disk.getHeader(disk.getCommittedId(header.height())))
            .toList());
  }

  private TwinFork startLongFork() {
    TwinFork started = TwinFork.startFork(script);
    long height = script.getHeight(TwinFork.WINNER) + FORK_LENGTH;
    script.runUntilAll(HONEST, status -> status.committedTip().height() > height);
    return started;
  }
}

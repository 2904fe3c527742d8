package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Line;

/** A record, with each response joined to its request. */
final class RecordIndex {
  /** Line numbers start at 1, as in an editor. */
  record Exchange<T>(
      int requestLine, Event.Request request, int responseLine, long responseMillis, T response) {
    @Override
    public String toString() {
      return "%s of %s at line %d, answered at line %d"
          .formatted(request.action(), request.client(), requestLine, responseLine);
    }
  }

  static final Comparator<Execution> LOG_ORDER =
      Comparator.comparingLong(Execution::height)
          .thenComparingInt(execution -> requireNonNull(execution.block()).entryIndex());

  final List<Line> lines;
  final Event.Setup setup;
  final Event.@Nullable End end;

  /** The transfers of all banks in log order, from the first replica that listed each bank's. */
  final List<Execution> history = new ArrayList<>();

  final List<Exchange<Event.Result>> results;

  /**
   * For each id, its entry in the history, or else the first final result, which is a cancel or an
   * admin entry.
   */
  final Map<String, Execution> finalExecutions = new HashMap<>();

  private final Map<Event.Fork, Integer> forkLines = new HashMap<>();
  private final Map<Integer, Integer> recoveryLines = new HashMap<>();

  RecordIndex(List<Line> lines) {
    this.lines = lines;
    setup = listEvents(Event.Setup.class).getFirst();
    end = listEvents(Event.End.class).stream().findFirst().orElse(null);
    for (int index = 0; index < lines.size(); index++) {
      if (lines.get(index).event() instanceof Event.Fork fork) {
        forkLines.put(fork, index + 1);
      } else if (lines.get(index).event() instanceof Event.Recovered recovered) {
        recoveryLines.put(recovered.epoch(), index + 1);
      }
    }
    results = listExchanges(Event.Result.class);
    Set<Integer> banks = new HashSet<>();
    for (Exchange<Event.History> exchange : listExchanges(Event.History.class)) {
      if (banks.add(exchange.request.bank())) {
        history.addAll(exchange.response.transfers());
      }
    }
    history.sort(LOG_ORDER);
    history.forEach(execution -> finalExecutions.putIfAbsent(execution.id(), execution));
    for (Exchange<Event.Result> exchange : results) {
      Execution execution = exchange.response.execution();
      if (execution != null && execution.isFinal() && execution.transfer() == null) {
        finalExecutions.putIfAbsent(execution.id(), execution);
      }
    }
  }

  <T extends Event> List<T> listEvents(Class<T> type) {
    return lines.stream().map(Line::event).filter(type::isInstance).map(type::cast).toList();
  }

  <T extends Event.Response> List<Exchange<T>> listExchanges(Class<T> type) {
    Map<Long, Integer> requestIndexes = new HashMap<>();
    List<Exchange<T>> exchanges = new ArrayList<>();
    for (int index = 0; index < lines.size(); index++) {
      Line line = lines.get(index);
      if (line.event() instanceof Event.Request request) {
        requestIndexes.put(request.id(), index);
      } else if (type.isInstance(line.event())) {
        T response = type.cast(line.event());
        int requestIndex = requireNonNull(requestIndexes.get(response.requestId()));
        Event.Request request = (Event.Request) lines.get(requestIndex).event();
        exchanges.add(
            new Exchange<>(requestIndex + 1, request, index + 1, line.timeMillis(), response));
      }
    }
    return exchanges;
  }

  Event.@Nullable Fork findFork(int epoch) {
    return forkLines.keySet().stream()
        .filter(fork -> fork.epoch() == epoch || epoch == Execution.UNKNOWN_EPOCH)
        .findFirst()
        .orElse(null);
  }

  boolean hasFork() {
    return !forkLines.isEmpty();
  }

  /**
   * Returns whether a response at {@code line} from {@code epoch} came after a fork of it began.
   */
  boolean mayBeOnOtherBranch(int epoch, int line) {
    return forkLines.getOrDefault(findFork(epoch), Integer.MAX_VALUE) < line;
  }

  /** Returns whether a request that was open between the two lines may have met a fork. */
  boolean overlapsFork(int requestLine, int responseLine) {
    return forkLines.entrySet().stream()
        .anyMatch(
            fork ->
                fork.getValue() < responseLine && requestLine < findRecoveryLine(fork.getKey()));
  }

  private int findRecoveryLine(Event.Fork fork) {
    return recoveryLines.getOrDefault(fork.epoch(), Integer.MAX_VALUE);
  }

  boolean isInHistory(Execution execution) {
    return execution.isSameAs(finalExecutions.get(execution.id()));
  }

  /** The ledger may forget an order from the retention less its margin on; see docs/ledger.md. */
  boolean mayBeForgotten(long createdMillis, long nowMillis) {
    long marginMillis = Math.max(setup.retentionMillis() / 24, 120_000);
    return nowMillis - createdMillis >= setup.retentionMillis() - marginMillis;
  }
}

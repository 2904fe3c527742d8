package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinnia.promises.check.RecordIndex.Exchange;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;

/** Books each feed as docs/event-feed.md says, across its restarts, and compares the books. */
record FeedChecks(RecordIndex index, Findings findings) {
  private record Feed(String client, Event.Action action, int bank) {}

  private record EventId(String id, long height, String blockHash) {
    EventId(Execution execution) {
      this(execution.id(), execution.height(), requireNonNull(execution.block()).hash());
    }
  }

  void checkAll() {
    index.listExchanges(Event.Batch.class).stream()
        .collect(
            Collectors.groupingBy(
                batch ->
                    new Feed(
                        batch.request().client(),
                        batch.request().action(),
                        batch.request().bank())))
        .forEach(
            (feed, batches) -> {
              checkFeed(feed, batches);
              checkDeadlines(feed, batches);
            });
  }

  /** The last batch counts, because an epoch change can lower {@code completeHeight}. */
  private void checkDeadlines(Feed feed, List<Exchange<Event.Batch>> batches) {
    for (int line = 1; line <= index.lines.size(); line++) {
      if (index.lines.get(line - 1).event() instanceof Event.FeedDeadline deadline) {
        long completeHeight = findCompleteHeight(batches, line);
        findings.checkCase(
            Promise.FEED_BECOMES_COMPLETE,
            completeHeight >= deadline.height(),
            "a feed stays complete only up to height " + completeHeight,
            feed,
            deadline + " at line " + line);
      }
    }
  }

  private static long findCompleteHeight(List<Exchange<Event.Batch>> batches, int line) {
    return batches.stream()
        .filter(batch -> batch.responseLine() < line)
        .mapToLong(batch -> batch.response().completeHeight())
        .reduce(0, (_, later) -> later);
  }

  private void checkFeed(Feed feed, List<Exchange<Event.Batch>> batches) {
    Map<EventId, Execution> books = new HashMap<>();
    long lastHeight = 0;
    Deque<Execution> unconfirmed = new ArrayDeque<>(listExpectedEvents(feed));
    for (Exchange<Event.Batch> exchange : batches) {
      Event.Batch batch = exchange.response();
      batch.reversals().forEach(reversal -> books.remove(new EventId(reversal.displaced())));
      Long height = batch.withdrawnHeight();
      if (height != null) {
        books.keySet().removeIf(event -> event.height > height);
      }
      for (Execution transfer : batch.transfers()) {
        boolean isNew = books.put(new EventId(transfer), transfer) == null;
        findings.checkCase(
            Promise.FEED_EQUALS_HISTORY,
            isNew || batch.mayRepeat(),
            "a feed repeats an event without saying so",
            exchange,
            transfer);
        if (feed.action == Event.Action.FOLLOW_FINAL) {
          findings.checkCase(
              Promise.FEED_EQUALS_HISTORY,
              transfer.isFinal()
                  && index.isInHistory(transfer)
                  && (transfer.height() >= lastHeight || batch.mayRepeat()),
              "a final feed has an event that is not final, or not in log order",
              exchange,
              transfer);
          lastHeight = transfer.height();
        }
      }
      if (feed.action == Event.Action.FOLLOW_FINAL
          || !index.mayBeOnOtherBranch(Execution.UNKNOWN_EPOCH, exchange.responseLine())) {
        while (!unconfirmed.isEmpty()
            && unconfirmed.getFirst().height() <= batch.completeHeight()) {
          Execution expected = unconfirmed.removeFirst();
          findings.checkCase(
              Promise.FEED_EQUALS_HISTORY,
              books.containsKey(new EventId(expected)),
              "a feed is complete up to height " + batch.completeHeight() + " without a transfer",
              exchange,
              expected);
        }
      }
    }
    compareBooks(feed, books);
  }

  private List<Execution> listExpectedEvents(Feed feed) {
    return index.history.stream()
        .filter(Execution::isApplied)
        .filter(execution -> requireNonNull(execution.transfer()).concernsBank(feed.bank))
        .toList();
  }

  private void compareBooks(Feed feed, Map<EventId, Execution> books) {
    Set<EventId> surplus = new HashSet<>(books.keySet());
    for (Execution execution : listExpectedEvents(feed)) {
      surplus.remove(new EventId(execution));
      findings.checkCase(
          Promise.FEED_EQUALS_HISTORY,
          execution.isSameAs(books.get(new EventId(execution))),
          "the books lack a transfer",
          feed,
          execution);
    }
    findings.checkCase(
        Promise.FEED_EQUALS_HISTORY,
        surplus.isEmpty(),
        "the books have " + surplus.size() + " events that the history lacks",
        feed,
        surplus.stream().limit(3).toList());
  }
}

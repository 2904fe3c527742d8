package org.zinnia.history.incident;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;

/** What one replica observed of one epoch change, by its own clock. Nobody signs it. */
public record Timeline(List<Event> events) {
  static final int MAXIMUM_EVENT_COUNT = 256;

  public enum Kind {
    PROOF_OBTAINED,
    FROZEN,
    REPORTS_SUFFICIENT,
    DECIDED,
    ROLLED_BACK,
    REPLAY_STARTED,
    WRITES_RESUMED,
    RESTARTED
  }

  public record Event(long timeMillis, Kind kind, String detail) {}

  /** Returns an empty timeline if the replica observed nothing. */
  public static Timeline load(ChainStore store, int epoch) {
    Timeline stored = JsonDocuments.load(store, getDocumentName(epoch), Timeline.class);
    return stored == null ? new Timeline(List.of()) : stored;
  }

  public static String getDocumentName(int epoch) {
    return "incident-timeline-" + epoch;
  }

  /** The stored order differs if the clock was set back, or if version 0.1.0 wrote it. */
  public List<Event> listEventsByTime() {
    return events.stream().sorted(Comparator.comparingLong(Event::timeMillis)).toList();
  }

  public @Nullable Event findEvent(Kind kind) {
    return events.stream().filter(event -> event.kind == kind).findFirst().orElse(null);
  }

  /**
   * Returns this timeline if it already has the event. A full timeline still accepts one event of
   * each kind.
   */
  public Timeline addEvent(Event event) {
    List<Event> next = new ArrayList<>(events);
    Event previous = findEvent(event.kind);
    boolean isNew =
        switch (event.kind) {
          case PROOF_OBTAINED ->
              events.stream().noneMatch(other -> other.detail.equals(event.detail));
          case RESTARTED -> true;
          case ROLLED_BACK -> {
            // A rollback proceeds in steps, of which the last one is kept.
            next.remove(previous);
            yield true;
          }
          default -> previous == null;
        };
    if (!isNew || (previous != null && next.size() >= MAXIMUM_EVENT_COUNT)) {
      return this;
    }
    next.add(event);
    return new Timeline(List.copyOf(next));
  }
}

package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.zinnia.promises.check.RecordIndex.Exchange;
import org.zinnia.promises.record.Control;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Line;

/** Checks what the replicas say about themselves and each other, and that the run completed. */
record ReplicaChecks(RecordIndex index, Findings findings) {
  private static final Set<String> CONFLICT_STATES = Set.of("CONFLICT", "RECOVERING");

  void checkAll() {
    List<Event.Failure> failures = index.listEvents(Event.Failure.class);
    failures.forEach(
        failure ->
            findings.checkCase(Promise.RUN_COMPLETES, false, "failure", failure.description()));
    findings.checkCase(
        Promise.RUN_COMPLETES, index.end != null || !failures.isEmpty(), "the record has no end");
    checkRefusals();
    for (Exchange<Event.Balances> read : index.listExchanges(Event.Balances.class)) {
      if (CONFLICT_STATES.contains(read.response().state())) {
        findings.checkCase(
            Promise.CONFLICT_IS_VISIBLE, read.response().isStale(), "a read is not stale", read);
      }
    }
    checkUnconfirmedReads();
    checkStatuses();
    if (index.end != null) {
      checkHistories(index.end);
    }
  }

  /** Checks the reads that began and ended while their replica could not ask its peers. */
  private void checkUnconfirmedReads() {
    Integer replica = null;
    Map<Long, Event.Request> requests = new HashMap<>();
    for (Line line : index.lines) {
      if (line.event() instanceof Event.OutboundLoss loss) {
        replica = loss.isActive() ? loss.replica() : null;
        requests.clear();
      } else if (line.event() instanceof Event.Request request
          && request.action() == Event.Action.READ_BALANCE
          && replica != null
          && replica.equals(request.replica())) {
        requests.put(request.id(), request);
      } else if (line.event() instanceof Event.Balances read
          && requests.containsKey(read.requestId())) {
        findings.checkCase(
            Promise.UNCONFIRMED_READ_IS_STALE,
            read.isStale(),
            "a read is not stale",
            requests.get(read.requestId()),
            read);
      }
    }
  }

  private void checkRefusals() {
    Set<List<Integer>> revokedGateways = new HashSet<>();
    for (Line line : index.lines) {
      if (line.event() instanceof Event.Request request
          && request.control() instanceof Control.Revocation revocation) {
        revokedGateways.add(List.of(request.bank(), revocation.gatewayIndex()));
      } else if (line.event() instanceof Event.Refusal refusal) {
        findings.checkCase(
            Promise.REFUSAL_IS_RETRYABLE,
            refusal.isRetryable()
                || (refusal.reason().equals("REASON_UNKNOWN_KEY")
                    && revokedGateways.contains(List.of(refusal.bank(), refusal.gatewayIndex()))),
            "refused",
            refusal);
      }
    }
  }

  /** Only honest replicas are asked for their status. */
  private void checkStatuses() {
    List<Integer> guilty = index.hasFork() ? index.setup.culprits() : List.of();
    Map<List<Integer>, Integer> firstConflictLines = new HashMap<>();
    for (Exchange<Event.Status> exchange : index.listExchanges(Event.Status.class)) {
      Event.Status status = exchange.response();
      findings.checkCase(
          Promise.NO_FALSE_BLAME,
          guilty.containsAll(status.proven()) && !status.state().equals("EXCLUDED"),
          "an honest replica is blamed",
          exchange,
          status);
      List<Integer> replicaAndEpoch =
          List.of(requireNonNull(exchange.request().replica()), status.epoch());
      if (status.state().equals("CONFLICT")) {
        firstConflictLines.putIfAbsent(replicaAndEpoch, exchange.responseLine());
      }
      if (CONFLICT_STATES.contains(status.state())
          || firstConflictLines.getOrDefault(replicaAndEpoch, Integer.MAX_VALUE)
              < exchange.requestLine()) {
        findings.checkCase(
            Promise.CONFLICT_IS_VISIBLE,
            !status.isWritable(),
            "a replica is writable during or after a conflict of its epoch",
            exchange,
            status);
      }
      findings.checkCase(
          Promise.NO_FALSE_BLAME,
          index.end == null || index.end.seats().contains(exchange.request().replica()),
          "an honest replica has lost its seat",
          exchange);
    }
  }

  private void checkHistories(Event.End end) {
    Map<Integer, List<Exchange<Event.History>>> historiesByBank =
        index.listExchanges(Event.History.class).stream()
            .collect(Collectors.groupingBy(exchange -> exchange.request().bank()));
    for (List<Exchange<Event.History>> histories : historiesByBank.values()) {
      List<Execution> first = histories.getFirst().response().transfers();
      for (int seat : end.seats()) {
        findings.checkCase(
            Promise.HISTORY_IS_IDENTICAL,
            histories.stream()
                .filter(history -> Integer.valueOf(seat).equals(history.request().replica()))
                .anyMatch(history -> history.response().transfers().equals(first)),
            "a replica has another history, or none",
            "replica " + seat,
            histories.getFirst());
      }
    }
  }
}

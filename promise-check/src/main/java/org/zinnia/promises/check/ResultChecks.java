package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.check.RecordIndex.Exchange;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Order;
import org.zinnia.promises.record.Transfer;

/** Checks the result of each submit, cancel, watch and lookup. */
final class ResultChecks {
  private final RecordIndex index;
  private final Findings findings;
  private final Map<String, Execution> paymentsByReference = new HashMap<>();

  /** For each id, the first line with a receipt of its entry in the history. */
  private final Map<String, Integer> savedLines = new HashMap<>();

  private final Set<String> tooOldIds = new HashSet<>();

  ResultChecks(RecordIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
    for (Execution execution : index.history) {
      if (execution.isApplied()) {
        paymentsByReference.put(requireNonNull(execution.transfer()).reference(), execution);
      }
    }
  }

  void checkAll() {
    for (Exchange<Event.Result> exchange : index.results) {
      Order order = exchange.request().order();
      checkReceipt(exchange, exchange.response().execution());
      checkReceipt(exchange, exchange.response().payment());
      if (order != null) {
        checkVerdict(exchange, order);
      }
    }
    checkDecisions();
  }

  private void checkReceipt(Exchange<Event.Result> exchange, @Nullable Execution execution) {
    if (execution == null) {
      return;
    }
    if (index.isInHistory(execution)) {
      savedLines.putIfAbsent(execution.id(), exchange.responseLine());
    }
    Execution expected = index.finalExecutions.get(execution.id());
    if (execution.isFinal()) {
      findings.checkCase(
          Promise.FINAL_IS_IN_HISTORY,
          execution.isSameAs(expected),
          "a final result differs from the history",
          exchange,
          execution,
          expected);
    } else if (!index.mayBeOnOtherBranch(execution.epoch(), exchange.responseLine())
        && (expected != null || execution.transfer() != null)) {
      findings.checkCase(
          Promise.SAVED_IS_NOT_REVERTED,
          execution.isSameAs(expected),
          "a saved result differs from the history without a fork",
          exchange,
          execution,
          expected);
    }
  }

  private void checkVerdict(Exchange<Event.Result> exchange, Order order) {
    Event.Result result = exchange.response();
    switch (result.verdict()) {
      case EXECUTED ->
          findings.checkCase(
              Promise.RESULT_MATCHES_REQUEST,
              matchesRequest(exchange.request().action(), order, result),
              "the result is that of another order",
              exchange,
              order,
              result);
      case CONFLICT ->
          findings.checkCase(
              Promise.RESULT_MATCHES_REQUEST,
              exchange.request().action() != Action.SUBMIT || hasConflict(order),
              "a conflict is reported without another operation",
              exchange,
              order,
              result);
      case TOO_OLD -> {
        if (exchange.request().action().isFollowedUntilFinal()) {
          tooOldIds.add(order.id());
        }
        findings.checkCase(
            Promise.TOO_OLD_ONLY_BEYOND_RETENTION,
            index.mayBeForgotten(order.createdMillis(), exchange.responseMillis()),
            "an order within the retention is too old",
            exchange,
            order);
      }
      case NOT_FOUND, DROPPED -> checkAbsence(exchange, order);
      case UNKNOWN -> {}
    }
  }

  private static boolean matchesRequest(Action action, Order order, Event.Result result) {
    Execution execution = requireNonNull(result.execution());
    Transfer transfer = execution.transfer();
    if (action == Action.FIND_REFERENCE) {
      return execution.isApplied()
          && requireNonNull(transfer).reference().equals(order.transfer().reference());
    }
    Execution payment = result.payment();
    return execution.id().equals(order.id())
        && (action != Action.SUBMIT || transfer == null || transfer.equals(order.transfer()))
        && (action != Action.SUBMIT
            || payment == null
            || (payment.isApplied() && order.transfer().equals(payment.transfer())));
  }

  private boolean hasConflict(Order order) {
    Execution execution = index.finalExecutions.get(order.id());
    if (execution == null || execution.transfer() == null) {
      return false;
    }
    Execution payment = paymentsByReference.get(order.transfer().reference());
    return !order.transfer().equals(execution.transfer())
        || (execution.outcome().equals("DUPLICATE_REPAYMENT")
            && payment != null
            && !order.transfer().equals(payment.transfer()));
  }

  /** A dropped entry invites a repeat, so it must not hide a payment even beyond the retention. */
  private void checkAbsence(Exchange<Event.Result> exchange, Order order) {
    boolean isLookup = exchange.response().verdict() == Event.Verdict.NOT_FOUND;
    if (isLookup
        && (index.overlapsFork(exchange.requestLine(), exchange.responseLine())
            || index.mayBeForgotten(order.createdMillis(), exchange.responseMillis()))) {
      return;
    }
    Execution expected =
        exchange.request().action() == Action.FIND_REFERENCE
            ? paymentsByReference.get(order.transfer().reference())
            : index.finalExecutions.get(order.id());
    findings.checkCase(
        Promise.LOOKUP_IS_CURRENT,
        expected == null
            || savedLines.getOrDefault(expected.id(), Integer.MAX_VALUE) > exchange.requestLine(),
        "an entry that was saved before the call is " + exchange.response().verdict(),
        exchange,
        expected);
  }

  /** Every order is decided, and is cancelled only on request, by its deadline or after a fork. */
  private void checkDecisions() {
    Set<String> requestedIds = new HashSet<>();
    Set<String> cancellableIds = new HashSet<>();
    for (Event.Request request : index.listEvents(Event.Request.class)) {
      Order order = request.order();
      if (order != null && request.action().isFollowedUntilFinal()) {
        requestedIds.add(order.id());
        if (request.action() == Action.CANCEL || order.transfer().deadlineMillis() != null) {
          cancellableIds.add(order.id());
        }
      }
    }
    for (Exchange<Event.Result> exchange : index.results) {
      Execution execution = exchange.response().execution();
      if (execution != null && !execution.isApplied() && !index.isInHistory(execution)) {
        cancellableIds.add(execution.id());
      }
    }
    for (String id : requestedIds) {
      Execution execution = index.finalExecutions.get(id);
      findings.checkCase(
          Promise.RUN_COMPLETES,
          execution != null || tooOldIds.contains(id),
          "an order has no final result",
          id);
      if (execution != null && execution.transfer() == null) {
        findings.checkCase(
            Promise.RESULT_MATCHES_REQUEST,
            cancellableIds.contains(id),
            "an order is cancelled without a cause",
            execution);
      }
    }
  }
}

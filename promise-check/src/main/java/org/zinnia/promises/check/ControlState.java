package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.check.RecordIndex.Exchange;
import org.zinnia.promises.record.Control;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Transfer;

/** The limits, revocations and suspensions of docs/ledger.md, as the history executes. */
final class ControlState {
  private final int adminQuorum;
  private final Deque<Exchange<Event.Result>> remainingControls = new ArrayDeque<>();
  private final Map<Gateway, Control.Limit> limits = new HashMap<>();
  private final Map<Gateway, List<Control.Limit>> requestedLimits = new HashMap<>();
  private final Set<Gateway> revokedGateways = new HashSet<>();
  private final Map<Period, Long> periodSums = new HashMap<>();
  private final Map<List<Object>, Integer> approvalCounts = new HashMap<>();
  private final Map<Integer, Control.Suspension> decisions = new HashMap<>();

  private record Gateway(int bank, @Nullable Integer index) {
    Gateway(Execution execution) {
      this(
          Transfer.parseBank(requireNonNull(execution.transfer()).debit()),
          execution.gatewayIndex());
    }
  }

  /** A replayed transfer can count toward an earlier period, so those have a separate sum. */
  private record Period(Gateway gateway, long number, boolean isReplay) {
    Period(Execution execution, boolean isReplay) {
      this(
          new Gateway(execution),
          requireNonNull(execution.block()).timeMillis() / (Control.PERIOD_SECONDS * 1000L),
          isReplay);
    }
  }

  ControlState(RecordIndex index) {
    adminQuorum = index.setup.bankCount() * 2 / 3 + 1;
    for (Event.Request request : index.listEvents(Event.Request.class)) {
      if (request.control() instanceof Control.Limit limit) {
        requestedLimits
            .computeIfAbsent(
                new Gateway(request.bank(), limit.gatewayIndex()), _ -> new ArrayList<>())
            .add(limit);
      }
    }
    Set<String> ids = new HashSet<>();
    index.results.stream()
        .filter(exchange -> exchange.request().control() != null)
        .filter(exchange -> exchange.response().execution() != null)
        .filter(exchange -> getExecution(exchange).isFinal() && getExecution(exchange).isApplied())
        .filter(exchange -> ids.add(getExecution(exchange).id()))
        .sorted(
            (left, right) -> RecordIndex.LOG_ORDER.compare(getExecution(left), getExecution(right)))
        .forEach(remainingControls::add);
  }

  /** Applies the admin entries that precede {@code execution} in the log. */
  void advanceTo(Execution execution) {
    while (!remainingControls.isEmpty()
        && RecordIndex.LOG_ORDER.compare(getExecution(remainingControls.getFirst()), execution)
            < 0) {
      Exchange<Event.Result> exchange = remainingControls.removeFirst();
      int bank = exchange.request().bank();
      switch (requireNonNull(exchange.request().control())) {
        case Control.Limit limit -> limits.put(new Gateway(bank, limit.gatewayIndex()), limit);
        case Control.Revocation revocation ->
            revokedGateways.add(new Gateway(bank, revocation.gatewayIndex()));
        case Control.Suspension approval -> countApproval(approval, getExecution(exchange));
      }
    }
  }

  boolean isRevokedOrSuspended(Execution execution) {
    Gateway gateway = new Gateway(execution);
    Control.Suspension decision = decisions.get(gateway.bank);
    return revokedGateways.contains(gateway) || (decision != null && decision.isSuspended());
  }

  /**
   * Returns the outcome that the gateway's limits give, or null. Where only replayed transfers fill
   * the period, it accepts the outcome of {@code execution}.
   */
  @Nullable String findRejection(Execution execution) {
    Control.Limit limit = limits.get(new Gateway(execution));
    if (limit == null) {
      return null;
    }
    Transfer transfer = requireNonNull(execution.transfer());
    if (Transfer.parseIndex(transfer.debit()) > limit.lastIndex()) {
      return "NOT_AUTHORIZED";
    }
    long sum = transfer.amount() + periodSums.getOrDefault(new Period(execution, false), 0L);
    if (execution.outcome().equals("LIMIT_EXCEEDED")) {
      sum += periodSums.getOrDefault(new Period(execution, true), 0L);
    }
    return transfer.amount() > limit.transferLimit() || sum > limit.periodLimit()
        ? "LIMIT_EXCEEDED"
        : null;
  }

  /** Any limit that an admin has sent can have been in force on a displaced branch. */
  boolean canBeRejectedByRequestedLimit(Execution execution) {
    List<Control.Limit> requested = requestedLimits.getOrDefault(new Gateway(execution), List.of());
    int debitIndex = Transfer.parseIndex(requireNonNull(execution.transfer()).debit());
    return switch (execution.outcome()) {
      case "NOT_AUTHORIZED" -> requested.stream().anyMatch(limit -> debitIndex > limit.lastIndex());
      case "LIMIT_EXCEEDED" ->
          requested.stream().anyMatch(limit -> debitIndex <= limit.lastIndex());
      default -> false;
    };
  }

  void addPayment(Execution execution) {
    if (limits.containsKey(new Gateway(execution))) {
      periodSums.merge(
          new Period(execution, requireNonNull(execution.block()).isReplay()),
          requireNonNull(execution.transfer()).amount(),
          Long::sum);
    }
  }

  /**
   * Approvals expire with the replay of the next epoch. A resumption counts as if none did, and a
   * suspension only with a quorum in one epoch, so that a bank is suspended only where it must be.
   */
  private void countApproval(Control.Suspension approval, Execution execution) {
    List<Object> key =
        approval.isSuspended()
            ? List.of(approval, execution.epoch(), requireNonNull(execution.block()).isReplay())
            : List.of(approval);
    if (approvalCounts.merge(key, 1, Integer::sum) == adminQuorum) {
      decisions.merge(
          approval.bank(),
          approval,
          (old, next) -> next.versionMillis() > old.versionMillis() ? next : old);
    }
  }

  private static Execution getExecution(Exchange<Event.Result> exchange) {
    return requireNonNull(exchange.response().execution());
  }
}

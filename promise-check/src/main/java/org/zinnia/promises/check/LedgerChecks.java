package org.zinnia.promises.check;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.zinnia.promises.check.RecordIndex.Exchange;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Order;
import org.zinnia.promises.record.Transfer;

/** Executes the history by the rules of docs/ledger.md, and compares the outcomes and the reads. */
final class LedgerChecks {
  private final RecordIndex index;
  private final Findings findings;
  private final ControlState controls;

  /** For each account, its balance after each height at which that changed. */
  private final Map<String, NavigableMap<Long, Long>> balances = new HashMap<>();

  LedgerChecks(RecordIndex index, Findings findings) {
    this.index = index;
    this.findings = findings;
    controls = new ControlState(index);
  }

  void checkAll() {
    executeHistory();
    checkReads();
  }

  private void executeHistory() {
    Set<List<Object>> submitted = new HashSet<>();
    for (Event.Request request : index.listEvents(Event.Request.class)) {
      Order order = request.order();
      if (request.action() == Event.Action.SUBMIT && order != null) {
        submitted.add(List.of(order.id(), order.transfer()));
      }
    }
    Set<String> usedIds = new HashSet<>();
    Set<String> paidReferences = new HashSet<>();
    for (Execution execution : index.history) {
      Transfer transfer = requireNonNull(execution.transfer());
      findings.checkCase(
          Promise.ORDER_IS_PAID_ONCE,
          submitted.contains(List.of(execution.id(), transfer)) && usedIds.add(execution.id()),
          "an entry was never submitted, or its key has executed before",
          execution);
      controls.advanceTo(execution);
      checkOutcome(execution, transfer, paidReferences.contains(transfer.reference()));
      if (execution.isApplied()) {
        findings.checkCase(
            Promise.ORDER_IS_PAID_ONCE,
            paidReferences.add(transfer.reference()),
            "a reference is paid twice",
            execution);
        controls.addPayment(execution);
        addAmount(transfer.debit(), execution.height(), -transfer.amount());
        addAmount(transfer.credit(), execution.height(), transfer.amount());
      }
    }
  }

  private void checkOutcome(Execution execution, Transfer transfer, boolean isReferencePaid) {
    Execution.Block block = requireNonNull(execution.block());
    boolean hasFunds = transfer.amount() <= getBalance(transfer.debit(), execution.height());
    String rejection = block.isReplay() ? null : controls.findRejection(execution);
    String expected =
        isReferencePaid
            ? "DUPLICATE_REPAYMENT"
            : requireNonNullElse(rejection, hasFunds ? "APPLIED" : "INSUFFICIENT_FUNDS");
    // ForkChecks compares such a rejection with the displaced outcome, if a client has that.
    boolean keepsRejection =
        block.isReplay()
            && (execution.outcome().equals("INSUFFICIENT_FUNDS")
                || controls.canBeRejectedByRequestedLimit(execution));
    if (!block.isReplay()) {
      findings.checkCase(
          Promise.CONTROLS_ARE_ENFORCED,
          !controls.isRevokedOrSuspended(execution),
          "a transfer of a revoked gateway or a suspended bank has executed",
          execution);
    }
    findings.checkCase(
        rejection == null ? Promise.OUTCOME_FOLLOWS_RULES : Promise.CONTROLS_ARE_ENFORCED,
        keepsRejection || execution.outcome().equals(expected),
        "the outcome is not " + expected,
        execution);
    Long deadline = transfer.deadlineMillis();
    if (deadline != null && !block.isReplay() && !isReferencePaid) {
      findings.checkCase(
          Promise.OUTCOME_FOLLOWS_RULES,
          block.timeMillis() <= deadline,
          "a transfer has executed after its deadline",
          execution);
    }
  }

  private void checkReads() {
    // For each line, the highest block of the history for which a client has had a receipt.
    NavigableMap<Integer, Long> savedHeights = new TreeMap<>(Map.of(0, 0L));
    for (Exchange<Event.Result> result : index.results) {
      Execution execution = result.response().execution();
      if (execution != null
          && index.isInHistory(execution)
          && execution.height() > savedHeights.lastEntry().getValue()) {
        savedHeights.put(result.responseLine(), execution.height());
      }
    }
    for (Exchange<Event.Balances> read : index.listExchanges(Event.Balances.class)) {
      Event.Balances response = read.response();
      boolean isProven = read.request().action() != Event.Action.READ_BALANCE;
      boolean isFromCheckpoint = isProven || response.state().matches("CONFLICT|RECOVERING");
      if (!isFromCheckpoint && index.mayBeOnOtherBranch(response.epoch(), read.responseLine())) {
        continue;
      }
      response
          .balances()
          .forEach(
              (account, balance) ->
                  findings.checkCase(
                      Promise.BALANCE_IS_CORRECT,
                      balance == getBalance(account, response.height()),
                      "the history gives " + getBalance(account, response.height()),
                      read,
                      response));
      if (!isProven && !response.isStale()) {
        long savedHeight = savedHeights.floorEntry(read.requestLine()).getValue();
        findings.checkCase(
            Promise.BALANCE_IS_CORRECT,
            response.height() >= savedHeight,
            "a read that is not stale lacks the saved height " + savedHeight,
            read,
            response);
      }
    }
  }

  private long getBalance(String account, long height) {
    return getBalances(account).floorEntry(height).getValue();
  }

  private void addAmount(String account, long height, long amount) {
    getBalances(account).put(height, getBalance(account, height) + amount);
  }

  private NavigableMap<Long, Long> getBalances(String account) {
    return balances.computeIfAbsent(
        account, _ -> new TreeMap<>(Map.of(0L, index.setup.openingBalance())));
  }
}

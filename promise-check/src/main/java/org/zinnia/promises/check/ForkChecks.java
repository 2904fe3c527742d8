package org.zinnia.promises.check;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.zinnia.promises.check.RecordIndex.Exchange;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;

/** Checks what became of the receipts that a recovery has displaced. */
record ForkChecks(RecordIndex index, Findings findings) {
  void checkAll() {
    Set<Execution> provenDisplaced = new HashSet<>();
    List<Event.Reversal> reversals = new ArrayList<>(index.listEvents(Event.Reversal.class));
    reversals.forEach(reversal -> provenDisplaced.add(reversal.displaced()));
    index.listEvents(Event.Batch.class).forEach(batch -> reversals.addAll(batch.reversals()));
    reversals.forEach(this::checkProof);
    Map<Long, Execution> displacedByRequest = new HashMap<>();
    for (Exchange<Event.Result> exchange : index.results) {
      Execution execution = exchange.response().execution();
      Event.Fork fork = execution == null ? null : index.findFork(execution.epoch());
      Execution displaced = displacedByRequest.remove(exchange.request().id());
      if (execution != null
          && fork != null
          && !execution.isFinal()
          && !index.isInHistory(execution)) {
        displacedByRequest.put(exchange.request().id(), execution);
        checkReplay(execution, fork);
      } else if (displaced != null && exchange.response().verdict() != Event.Verdict.TOO_OLD) {
        findings.checkCase(
            Promise.REVERSAL_HAS_PROOF,
            provenDisplaced.contains(displaced),
            "a submission has ended without a proof for its displaced receipt",
            exchange,
            displaced);
      }
    }
  }

  private void checkProof(Event.Reversal reversal) {
    Event.Fork fork = index.findFork(reversal.displaced().epoch());
    Execution current = reversal.current();
    List<Integer> culprits = reversal.culprits();
    findings.checkCase(
        Promise.REVERSAL_HAS_PROOF,
        fork != null
            && (culprits == null || culprits.size() > (fork.seatCount() - 1) / 3)
            && !index.isInHistory(reversal.displaced())
            && (current == null || index.isInHistory(current)),
        "a proof has too few culprits, or contradicts the history",
        reversal);
    findings.checkCase(
        Promise.NO_FALSE_BLAME,
        culprits == null || index.setup.culprits().containsAll(culprits),
        "a proof names an honest replica",
        reversal);
  }

  /** The winner or the replay must have the key, and the replay must keep a failure. */
  private void checkReplay(Execution displaced, Event.Fork fork) {
    Execution surviving = index.finalExecutions.get(displaced.id());
    if (displaced.outcome().equals("DUPLICATE_REPAYMENT")
        || surviving == null
        || surviving.block() == null
        || (fork.mayMissBranch() && !surviving.block().isReplay())) {
      return;
    }
    findings.checkCase(
        Promise.RECOVERY_FINDS_SAVED_TRANSFERS,
        surviving.block().isReplay()
            ? displaced.isApplied() || displaced.outcome().equals(surviving.outcome())
            : surviving.epoch() == fork.epoch(),
        "the recovery has missed a saved entry, or changed a failure",
        displaced,
        surviving);
    if (surviving.block().isReplay() && displaced.isApplied() && displaced.transfer() != null) {
      // Neither branch of a run's fork has the seats to make a limit or a revocation final.
      findings.checkCase(
          Promise.CONTROLS_ARE_ENFORCED,
          surviving.outcome().matches("APPLIED|INSUFFICIENT_FUNDS|DUPLICATE_REPAYMENT"),
          "a control that was not final has reverted a saved transfer",
          displaced,
          surviving);
    }
  }
}

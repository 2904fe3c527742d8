package org.zinnia.simulator.invariant;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventId;
import org.zinnia.client.PaymentLookup;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.gateway.FeedConsumer;
import org.zinnia.simulator.gateway.LookupProbe;
import org.zinnia.simulator.gateway.Payer;
import org.zinnia.simulator.gateway.PaymentOrder;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Compares what a payer and a feed consumer believe with the history, once that has converged. */
public final class ClientAudit {
  private record Execution(EntryContent content, Outcome outcome, BlockId block) {
    static Execution of(Receipt receipt) {
      return new Execution(
          receipt.content(), receipt.outcome(), receipt.blockProof().header().computeId());
    }
  }

  private final ClusterOptions options;
  private final long horizonHeight;
  private final List<Execution> executions = new ArrayList<>();

  /** Reads the longest honest history. */
  public ClientAudit(Cluster cluster) {
    options = cluster.getOptions();
    horizonHeight = cluster.getHighestHorizon().height();
    Host reference = FinalAudit.findLongestHistory(cluster.getHonestHosts());
    for (long height = 1; height <= FinalAudit.getHeight(reference); height++) {
      FullBlock block = reference.getDisk().getCommittedBlock(height);
      if (block != null) {
        BlockId id = block.getHeader().computeId();
        block.visitResults(
            (batch, index, outcome, _) ->
                executions.add(new Execution(batch.getContent(index), outcome, id)));
      }
    }
  }

  /** Checks every order, open or not. */
  public void checkOrders(Payer payer) {
    Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
        options, payer.getWrongAnswers().isEmpty(), () -> payer.getWrongAnswers().getFirst());
    payer.getOrders().forEach(order -> checkOrder(payer.getBank(), order));
    Set<EntryId> orderIds =
        payer.getOrders().stream()
            .flatMap(order -> order.getKeys().stream())
            .map(EntryId::fromKey)
            .collect(Collectors.toSet());
    for (Execution execution : executions) {
      Invariant.NOTHING_IS_PAID_TWICE.check(
          options,
          !payer.hasGateway(execution.content.gatewayId())
              || orderIds.contains(execution.content.id()),
          () -> "the payer's library has sent %s under no order's key".formatted(execution));
    }
  }

  /** Looks up the last key and the reference of each order, as a command would. */
  public void checkReads(Payer payer) {
    for (PaymentOrder order : payer.getOrders()) {
      String key = order.getKeys().getLast();
      EntryKey entryKey = new EntryKey(payer.getBank(), EntryId.fromKey(key));
      checkLookup(
          order,
          payer.lookUpPayment(queries -> queries.findPayment(key)),
          execution -> execution.content.getKey().equals(entryKey));
      UUID reference = order.getTransfer().reference();
      if (reference.getMostSignificantBits() != 0) {
        checkLookup(
            order,
            payer.lookUpPayment(queries -> queries.findPaymentByReference(reference)),
            execution ->
                execution.outcome == Outcome.APPLIED
                    && execution.content.operation().equals(order.getTransfer()));
      }
    }
  }

  public void checkProbe(LookupProbe probe) {
    Invariant.LOOKUP_FINDS_SAVED_PAYMENT.check(
        options, probe.getMissedPayments().isEmpty(), () -> probe.getMissedPayments().getFirst());
  }

  /** Call this after a time in which the log was writable and reached finality. */
  public void checkNoOrderIsOpen(Payer payer) {
    List<String> open = payer.listOpenRequests();
    Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
        options,
        open.isEmpty(),
        () ->
            "%d requests have no final result, such as %s".formatted(open.size(), open.getFirst()));
  }

  /**
   * Returns how the books differ from the history, or null. Without finality, a feed of final
   * events may lack some.
   */
  public @Nullable String findDifference(FeedConsumer feedConsumer, boolean hasFinality) {
    Set<EventId> expected = new LinkedHashSet<>();
    for (Execution execution : executions) {
      EntryContent content = execution.content;
      if (execution.outcome == Outcome.APPLIED
          && content.operation() instanceof Operation.Transfer transfer
          && (Ids.getAccountBank(transfer.debitAccount()) == feedConsumer.getBank()
              || Ids.getAccountBank(transfer.creditAccount()) == feedConsumer.getBank())) {
        expected.add(new EventId(content.getKey(), execution.block.hash()));
      }
    }
    Set<EventId> missing =
        hasFinality || feedConsumer.includesSaved()
            ? Sets.difference(expected, feedConsumer.getBookedEvents())
            : Set.of();
    Set<EventId> surplus = Sets.difference(feedConsumer.getBookedEvents(), expected);
    return missing.isEmpty() && surplus.isEmpty()
        ? null
        : "the books of bank %d lack %d events and have %d that the history lacks, such as %s; %s"
            .formatted(
                feedConsumer.getBank(),
                missing.size(),
                surplus.size(),
                Sets.union(missing, surplus).iterator().next(),
                feedConsumer.getStatus());
  }

  public void checkBooks(FeedConsumer feedConsumer, boolean hasFinality) {
    String difference = findDifference(feedConsumer, hasFinality);
    Invariant.BOOKS_EQUAL_THE_LEDGER.check(
        options, difference == null, () -> String.valueOf(difference));
    Invariant.BOOKS_EQUAL_THE_LEDGER.check(
        options,
        feedConsumer.getRepeatedEvents().isEmpty(),
        () ->
            "the feed repeated %s without mayRepeat"
                .formatted(feedConsumer.getRepeatedEvents().getFirst()));
    Invariant.BOOKS_EQUAL_THE_LEDGER.check(
        options,
        feedConsumer.getLateEvents().isEmpty(),
        () ->
            "the feed delivered %s after a completeHeight that included it"
                .formatted(feedConsumer.getLateEvents().getFirst()));
  }

  private void checkOrder(int bank, PaymentOrder order) {
    Set<EntryKey> keys =
        order.getKeys().stream()
            .map(key -> new EntryKey(bank, EntryId.fromKey(key)))
            .collect(Collectors.toSet());
    List<Execution> own =
        executions.stream().filter(execution -> keys.contains(execution.content.getKey())).toList();
    Invariant.NOTHING_IS_PAID_TWICE.check(
        options,
        own.stream().filter(execution -> execution.outcome == Outcome.APPLIED).count() <= 1,
        () -> "%s has the results %s".formatted(order, own));
    for (PaymentOrder.Answer answer : order.getAnswers()) {
      EntryKey key = new EntryKey(bank, EntryId.fromKey(answer.key()));
      List<Execution> uses =
          own.stream().filter(execution -> execution.content.getKey().equals(key)).toList();
      Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
          options,
          answer.receipt().blockProof().isFinal()
              && uses.equals(List.of(Execution.of(answer.receipt()))),
          () ->
              "%s has the final result %s, but the history has %s"
                  .formatted(answer.key(), Execution.of(answer.receipt()), uses));
      Receipt paying = answer.payingReceipt();
      boolean isDuplicate = answer.receipt().outcome() == Outcome.REJECTED_DUPLICATE_REPAYMENT;
      Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
          options,
          !isDuplicate
              || own.stream()
                  .anyMatch(
                      execution ->
                          execution.outcome == Outcome.APPLIED
                              && (paying == null || execution.equals(Execution.of(paying)))),
          () ->
              "%s is a duplicate of %s, but the history has %s"
                  .formatted(answer.key(), paying, own));
    }
  }

  /** An absence must hold up to the lookup's height, and for each result that the payer has. */
  private void checkLookup(
      PaymentOrder order, @Nullable PaymentLookup lookup, Predicate<Execution> isMatch) {
    if (lookup == null) {
      return;
    }
    Receipt receipt = lookup.receipt();
    if (receipt != null) {
      Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
          options,
          isMatch.test(Execution.of(receipt)) && executions.contains(Execution.of(receipt)),
          () -> "a lookup of %s gave %s".formatted(order, receipt));
      return;
    }
    List<Execution> missed =
        executions.stream()
            .filter(isMatch)
            .filter(execution -> execution.block.height() > horizonHeight)
            .filter(
                execution ->
                    execution.block.height() <= lookup.height()
                        || order.getAnswers().stream()
                            .anyMatch(answer -> Execution.of(answer.receipt()).equals(execution)))
            .toList();
    Invariant.LOOKUP_FINDS_SAVED_PAYMENT.check(
        options,
        missed.isEmpty(),
        () ->
            "a lookup of %s found nothing up to height %d, but the history has %s"
                .formatted(order, lookup.height(), missed));
  }
}

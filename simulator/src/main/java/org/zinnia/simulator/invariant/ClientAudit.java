package org.zinnia.simulator.invariant;

import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventId;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.gateway.FeedConsumer;
import org.zinnia.simulator.gateway.Payer;
import org.zinnia.simulator.gateway.PaymentOrder;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;

/** Compares what a payer and a feed consumer believe with the history, once that has converged. */
public final class ClientAudit {
  private record Execution(EntryContent content, Outcome outcome, BlockId block) {}

  private final ClusterOptions options;
  private final List<Execution> executions = new ArrayList<>();

  /** Reads the longest honest history. */
  public ClientAudit(Cluster cluster) {
    options = cluster.getOptions();
    Host reference =
        Collections.max(cluster.getHonestHosts(), Comparator.comparingLong(FinalAudit::getHeight));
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
    for (PaymentOrder order : payer.getOrders()) {
      for (Receipt receipt : order.getFinalReceipts()) {
        Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
            options,
            isInHistory(receipt),
            () ->
                "the history lacks the final outcome %s of %s".formatted(receipt.outcome(), order));
      }
      checkPayments(order);
    }
  }

  /** Reads the last attempt of some orders as a command would. */
  public void checkReads(Payer payer) {
    for (PaymentOrder order : payer.getOrders()) {
      if (!order.getFinalReceipts().isEmpty()) {
        Receipt receipt = payer.readTransfer(order.getFinalReceipts().getLast().content());
        Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
            options,
            receipt == null || isInHistory(receipt),
            () -> "a read of %s gave a displaced receipt".formatted(order));
      }
    }
  }

  /** Call this after a time in which the log was writable and reached finality. */
  public void checkNoOrderIsOpen(Payer payer) {
    Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
        options,
        payer.listOpenOrders().isEmpty(),
        () ->
            "%s have no final outcome, with %s"
                .formatted(payer.listOpenOrders(), payer.getStatus()));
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
  }

  private void checkPayments(PaymentOrder order) {
    List<Long> sequences =
        executions.stream()
            .filter(
                execution ->
                    execution.outcome == Outcome.APPLIED
                        && execution.content.operation().equals(order.getTransfer()))
            .map(execution -> execution.content.sequence())
            .toList();
    Invariant.NOTHING_IS_PAID_TWICE.check(
        options,
        sequences.size() <= 1,
        () -> "%s is applied under the numbers %s".formatted(order, sequences));
    Invariant.PAYER_GETS_THE_SURVIVING_OUTCOME.check(
        options,
        order.getState()
            != (sequences.isEmpty() ? PaymentOrder.State.PAID : PaymentOrder.State.UNPAID),
        () ->
            "%s is %s, and is applied under the numbers %s"
                .formatted(order, order.getState(), sequences));
  }

  private boolean isInHistory(Receipt receipt) {
    return executions.contains(
        new Execution(
            receipt.content(), receipt.outcome(), receipt.blockProof().header().computeId()));
  }
}

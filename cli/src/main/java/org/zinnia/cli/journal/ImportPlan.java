package org.zinnia.cli.journal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Operation;

/**
 * Decides each key from the orders of all journals and the log's old entries. The order of the
 * journals does not matter, so a repeated import sends the same entries.
 */
final class ImportPlan {
  private static final UUID NO_REFERENCE = new UUID(0, 0);

  /** The UUID version of the references that the old commands derived from gateway and key. */
  private static final int DERIVED_UUID_VERSION = 3;

  private static final Comparator<OldLog.Entry> PAYMENT_FIRST =
      Comparator.comparing((OldLog.Entry entry) -> !entry.isApplied())
          .thenComparing(OldLog.Entry::key, OldLog.Entry.KEY_ORDER);

  private final ListMultimap<EntryId, OldOrder> ordersById =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
  private final ListMultimap<EntryId, OldLog.Entry> entriesById =
      MultimapBuilder.hashKeys().arrayListValues(1).build();
  private final Set<EntryKey> explainedEntries = new HashSet<>();
  private final Map<EntryId, OldLog.Entry> imports = new LinkedHashMap<>();
  private final List<EntryId> cancels = new ArrayList<>();
  private final List<Finding> findings = new ArrayList<>();

  /**
   * @param entryReader as {@link OldLog#readEntries}
   * @param paymentFinder as {@link OldLog#findPayments}
   */
  ImportPlan(
      List<OldOrder> orders,
      Function<List<EntryKey>, Map<EntryKey, OldLog.Entry>> entryReader,
      Function<List<UUID>, Map<UUID, OldLog.Entry>> paymentFinder) {
    Map<EntryKey, OldLog.Entry> entries =
        entryReader.apply(
            orders.stream()
                .filter(order -> order.id() != null || order.state() == OldOrder.State.OPEN)
                .map(OldOrder::getEntryKey)
                .toList());
    orders.forEach(order -> addOrder(order, entries.get(order.getEntryKey())));
    addPaymentsByReference(paymentFinder);
    Map<EntryKey, EntryId> payerIds = new HashMap<>();
    Multimaps.asMap(ordersById).forEach((id, attempts) -> decideKey(id, attempts, payerIds));
  }

  /** Returns the entry of each key whose own operation or cancel is in the log. */
  Map<EntryId, OldLog.Entry> getImports() {
    return imports;
  }

  /** Returns the other keys that must never pay. */
  List<EntryId> getCancels() {
    return cancels;
  }

  List<Finding> getFindings() {
    return findings;
  }

  /** Returns the entries that are some order's own, with or without a key. */
  Set<EntryKey> getExplainedEntries() {
    return explainedEntries;
  }

  Finding createFinding(Finding.Kind kind, EntryId id, String detail) {
    String key =
        ordersById.get(id).stream()
            .map(OldOrder::key)
            .filter(Objects::nonNull)
            .findAny()
            .orElse(null);
    return new Finding(kind, id, key, detail);
  }

  private void addOrder(OldOrder order, OldLog.@Nullable Entry entry) {
    EntryId id = order.id();
    if (id != null) {
      ordersById.put(id, order);
    }
    if (entry != null && order.isOwnEntry(entry.operation(), entry.outcome())) {
      explainedEntries.add(entry.key());
      if (id != null && !entriesById.containsEntry(id, entry)) {
        entriesById.put(id, entry);
      }
    } else if (id == null && order.state() == OldOrder.State.FINISHED) {
      explainedEntries.add(order.getEntryKey());
    } else if (id == null && order.state() == OldOrder.State.OPEN && !order.isCancelRequested()) {
      findings.add(new Finding(Finding.Kind.UNPAID, null, null, Finding.describeOrder(order)));
    }
  }

  /**
   * A journal that is lost can have paid an order that another has open. An equal transfer with a
   * reference is that payment, unless a given journal has it for another order.
   */
  private void addPaymentsByReference(Function<List<UUID>, Map<UUID, OldLog.Entry>> paymentFinder) {
    List<OldOrder> unmatched =
        ordersById.values().stream()
            .filter(order -> !entriesById.containsKey(order.id()))
            .filter(order -> !getReference(order).equals(NO_REFERENCE))
            .sorted(Comparator.comparing(order -> Objects.requireNonNull(order.id())))
            .toList();
    Map<UUID, OldLog.Entry> payments =
        paymentFinder.apply(unmatched.stream().map(ImportPlan::getReference).distinct().toList());
    for (OldOrder order : unmatched) {
      OldLog.Entry payment = payments.get(getReference(order));
      if (payment != null
          && payment.operation().equals(order.operation())
          && explainedEntries.add(payment.key())) {
        entriesById.put(Objects.requireNonNull(order.id()), payment);
      }
    }
  }

  private void decideKey(EntryId id, List<OldOrder> attempts, Map<EntryKey, EntryId> payerIds) {
    List<OldLog.Entry> entries = entriesById.get(id);
    if (entries.isEmpty()) {
      // Without an open attempt, the application knows the key as failed and may have paid again.
      boolean isCancelled =
          attempts.stream().anyMatch(OldOrder::isCancelRequested)
              || attempts.stream().noneMatch(order -> order.state() == OldOrder.State.OPEN);
      if (isCancelled) {
        cancels.add(id);
      }
      findings.add(
          createFinding(
              isCancelled ? Finding.Kind.CANCELLED : Finding.Kind.UNPAID,
              id,
              Finding.describeOrder(attempts.getLast())));
    } else {
      OldLog.Entry entry = Collections.min(entries, PAYMENT_FIRST);
      imports.put(id, entry);
      EntryId otherId = entry.isApplied() ? payerIds.putIfAbsent(entry.key(), id) : null;
      if (otherId != null) {
        findings.add(
            createFinding(
                Finding.Kind.SHARED_PAYMENT,
                id,
                Finding.describeEntry(entry) + ", is also the payment of id " + otherId));
      }
    }
    if (attempts.size() > 1
        && (entries.stream().filter(OldLog.Entry::isApplied).count() > 1
            || countDifferentOrders(attempts) > 1)) {
      OldLog.Entry entry = imports.get(id);
      findings.add(
          createFinding(
              Finding.Kind.KEY_CONFLICT,
              id,
              "it was used for %s. It is bound to %s"
                  .formatted(
                      attempts.stream()
                          .filter(order -> !(order.operation() instanceof Operation.Cancel))
                          .map(Finding::describeOrder)
                          .distinct()
                          .collect(Collectors.joining("; and for ")),
                      entry == null ? "none" : Finding.describeEntry(entry))));
    }
  }

  private static long countDifferentOrders(List<OldOrder> attempts) {
    return attempts.stream()
        .map(OldOrder::operation)
        .filter(operation -> !(operation instanceof Operation.Cancel))
        // Release 0.3.0 cancelled a key whose transfer it did not know with the amount 0.
        .filter(
            operation ->
                !(operation instanceof Operation.Transfer transfer && transfer.amount() == 0))
        .map(ImportPlan::removeDerivedReference)
        .distinct()
        .count();
  }

  private static Operation removeDerivedReference(Operation operation) {
    return operation instanceof Operation.Transfer transfer
            && transfer.reference().version() == DERIVED_UUID_VERSION
        ? new Operation.Transfer(
            transfer.debitAccount(),
            transfer.creditAccount(),
            transfer.amount(),
            NO_REFERENCE,
            transfer.notAfterMillis())
        : operation;
  }

  private static UUID getReference(OldOrder order) {
    return order.operation() instanceof Operation.Transfer transfer
        ? transfer.reference()
        : NO_REFERENCE;
  }
}

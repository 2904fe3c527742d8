package org.zinnia.cli.journal;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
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
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.journal.legacy.OldOrder;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/**
 * Decides each key from the orders of all journals and the log's entries. The order of the journals
 * does not matter, so a repeated import sends the same entries.
 */
final class ImportPlan {
  private static final UUID NO_REFERENCE = new UUID(0, 0);

  /** The UUID version of the references that the old commands derived from gateway and key. */
  private static final int DERIVED_UUID_VERSION = 3;

  private final ImportLog log;
  private final boolean mayHaveForgottenKeys;
  private final ListMultimap<EntryId, OldOrder> ordersById =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
  private final ListMultimap<EntryId, OldLog.Entry> entriesById =
      MultimapBuilder.hashKeys().arrayListValues(1).build();
  private final ListMultimap<EntryId, OldOrder> reservationsById =
      MultimapBuilder.linkedHashKeys().arrayListValues(1).build();
  private final Map<EntryKey, OldLog.Entry> oldEntries;
  private final Map<UUID, OldLog.Entry> payments;
  private final Map<EntryId, OldLog.Entry> keyResults;
  private final Set<EntryKey> explainedEntries = new HashSet<>();
  private final Map<EntryId, OldLog.Entry> imports = new LinkedHashMap<>();
  private final List<EntryId> cancels = new ArrayList<>();
  private final List<Finding> findings = new ArrayList<>();

  /** The keys that can still pay, by their reference. */
  private final SetMultimap<UUID, EntryId> payableIds =
      MultimapBuilder.hashKeys().hashSetValues(1).build();

  private final Set<UUID> failedReferences = new TreeSet<>();

  ImportPlan(List<OldOrder> orders, ImportLog log) {
    this.log = log;
    mayHaveForgottenKeys = log.mayHaveForgottenKeys();
    List<OldOrder> attempts = new ArrayList<>();
    for (OldOrder order : orders) {
      if (order.operation() instanceof Operation.Reservation) {
        reservationsById.put(Objects.requireNonNull(order.id()), order);
      } else {
        attempts.add(order);
      }
    }
    oldEntries =
        log.readEntries(
            attempts.stream()
                .filter(order -> order.id() != null || order.state() == OldOrder.State.OPEN)
                .map(OldOrder::getEntryKey)
                .toList());
    attempts.forEach(order -> addOrder(order, oldEntries.get(order.getEntryKey())));
    payments = log.findPayments(listUnpaidReferences());
    addPaymentsByReference();
    addRefusedReservations();
    keyResults =
        log.findKeyResults(
            Multimaps.asMap(ordersById).entrySet().stream()
                .filter(key -> entriesById.get(key.getKey()).size() != 1)
                .map(key -> key.getValue().getLast())
                .toList());
    Map<EntryKey, EntryId> payerIds = new HashMap<>();
    ordersById.keySet().forEach(id -> decideKey(id, payerIds));
    findings.replaceAll(this::markSharedReference);
    failedReferences.removeIf(
        reference -> payments.containsKey(reference) || payableIds.containsKey(reference));
  }

  /** Returns the entry of each key whose own operation or cancel is in the log. */
  Map<EntryId, OldLog.Entry> getImports() {
    return imports;
  }

  /** Returns the other keys that must never pay. */
  List<EntryId> getCancels() {
    return cancels;
  }

  /**
   * Returns the unpaid references that only failed orders have. As a UETR, an old release refused
   * each for every other transaction, and stored nothing about those.
   */
  Set<UUID> getFailedReferences() {
    return failedReferences;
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

  private List<UUID> listUnpaidReferences() {
    return Sets.union(ordersById.keySet(), reservationsById.keySet()).stream()
        .filter(id -> entriesById.get(id).stream().noneMatch(OldLog.Entry::isApplied))
        .flatMap(this::listReferences)
        .distinct()
        .toList();
  }

  private Stream<UUID> listReferences(EntryId id) {
    return Stream.concat(ordersById.get(id).stream(), reservationsById.get(id).stream())
        .map(OldOrder::getReference)
        .filter(reference -> !reference.equals(NO_REFERENCE));
  }

  /**
   * A journal that is lost can have paid an order that another has open. An equal transfer with a
   * reference is that payment, unless a given journal has it for another order.
   */
  private void addPaymentsByReference() {
    List<OldOrder> unmatched =
        ordersById.values().stream()
            .filter(order -> !entriesById.containsKey(order.id()))
            .sorted(Comparator.comparing(order -> Objects.requireNonNull(order.id())))
            .toList();
    for (OldOrder order : unmatched) {
      OldLog.Entry payment = payments.get(order.getReference());
      if (payment != null
          && payment.key().id().isSequence()
          && payment.operation().equals(order.operation())
          && explainedEntries.add(payment.key())) {
        entriesById.put(Objects.requireNonNull(order.id()), payment);
      }
    }
  }

  /** A transaction that got no further than its reservation has no other record of its key. */
  private void addRefusedReservations() {
    List<OldOrder> reservations =
        reservationsById.values().stream()
            .filter(order -> !ordersById.containsKey(order.id()))
            .filter(order -> !payments.containsKey(order.getReference()))
            .toList();
    Map<EntryKey, OldLog.Entry> entries =
        log.readEntries(reservations.stream().map(OldOrder::getEntryKey).toList());
    for (OldOrder order : reservations) {
      OldLog.Entry entry = entries.get(order.getEntryKey());
      boolean isRejected =
          entry != null && entry.operation().equals(order.operation()) && !entry.isApplied();
      if (!isRejected && !log.isRevokedBeforeUpgrade(order.gatewayId())) {
        payableIds.put(order.getReference(), Objects.requireNonNull(order.id()));
      }
    }
    for (OldOrder order : reservations) {
      EntryId id = Objects.requireNonNull(order.id());
      if (!payableIds.containsEntry(order.getReference(), id)) {
        ordersById.put(id, order);
      }
    }
  }

  private void decideKey(EntryId id, Map<EntryKey, EntryId> payerIds) {
    List<OldOrder> attempts = ordersById.get(id);
    List<OldLog.Entry> entries = entriesById.get(id);
    OldLog.Entry result = keyResults.get(id);
    if (entries.isEmpty() && result != null && result.key().id().isSequence()) {
      // An earlier import has bound it, and its row has moved to another gateway since.
      explainedEntries.add(result.key());
      entries.add(result);
    }
    if (entries.isEmpty()) {
      decideKeyWithoutOldEntry(id, attempts, result);
    } else {
      OldLog.Entry entry = selectEntry(attempts, entries, result);
      imports.put(id, entry);
      EntryId otherId = entry.isApplied() ? payerIds.putIfAbsent(entry.key(), id) : null;
      if (otherId != null) {
        addFinding(
            Finding.Kind.SHARED_PAYMENT,
            id,
            Finding.describeEntry(entry) + ", is also the payment of id " + otherId);
      }
      if (!entry.isApplied()) {
        addFailedReferences(id);
      }
    }
    if (attempts.size() > 1
        && (entries.stream().filter(OldLog.Entry::isApplied).count() > 1
            || countDifferentOrders(attempts) > 1)) {
      OldLog.Entry entry = imports.get(id);
      addFinding(
          Finding.Kind.KEY_CONFLICT,
          id,
          "it was used for %s. It is bound to %s"
              .formatted(
                  attempts.stream()
                      .filter(order -> !(order.operation() instanceof Operation.Cancel))
                      .map(this::describeAttempt)
                      .distinct()
                      .collect(Collectors.joining("; and for ")),
                  entry == null ? "none" : Finding.describeEntry(entry)));
    }
  }

  /**
   * A payment wins. Of several, an earlier import's stays. Otherwise one of an open order wins,
   * because its application will ask for the result.
   */
  private static OldLog.Entry selectEntry(
      List<OldOrder> attempts, List<OldLog.Entry> entries, OldLog.@Nullable Entry bound) {
    return Collections.min(
        entries,
        Comparator.comparing((OldLog.Entry entry) -> !entry.isApplied())
            .thenComparing(entry -> !entry.equals(bound))
            .thenComparing(
                entry ->
                    attempts.stream()
                        .noneMatch(
                            order ->
                                order.state() == OldOrder.State.OPEN
                                    && order.getEntryKey().equals(entry.key())))
            .thenComparing(OldLog.Entry::key, OldLog.Entry.KEY_ORDER));
  }

  /** {@code result} is what the ledger has under the key since the upgrade. */
  private void decideKeyWithoutOldEntry(
      EntryId id, List<OldOrder> attempts, OldLog.@Nullable Entry result) {
    if (attempts.stream()
        .anyMatch(order -> order.state() == OldOrder.State.FINISHED_SINCE_UPGRADE)) {
      return;
    }
    // Without an attempt that can still execute, the application knows the key as failed, and may
    // have paid again.
    OldOrder open = attempts.reversed().stream().filter(this::canExecute).findFirst().orElse(null);
    boolean isRefused = open == null || attempts.stream().anyMatch(OldOrder::isCancelRequested);
    OldOrder order = Objects.requireNonNullElse(open, attempts.getLast());
    if (result != null && result.outcome() != Outcome.CANCELLED) {
      Finding.Kind paidKind = isRefused ? Finding.Kind.ALREADY_USED : Finding.Kind.PAID;
      addFinding(
          result.isApplied() ? paidKind : Finding.Kind.REJECTED,
          id,
          Finding.describeEntry(result)
              + (isRefused && result.isApplied() ? ". It is paid. Expected: a cancel" : ""));
      return;
    }
    OldLog.Entry payment = payments.get(order.getReference());
    Finding.Kind kind = Finding.Kind.UNPAID;
    String detail = Finding.describeOrder(order);
    if (isRefused) {
      kind = Finding.Kind.CANCELLED;
      cancels.add(id);
      addFailedReferences(id);
      if (log.isRevokedBeforeUpgrade(order.gatewayId())) {
        detail += ". Its gateway was revoked before the upgrade";
      }
    } else if (payment != null) {
      // Its repeat would end as a duplicate, which applications take for paid.
      kind = Finding.Kind.REFERENCE_PAID;
      cancels.add(id);
      detail +=
          ", is not paid. Another order has paid its reference: " + Finding.describeEntry(payment);
    } else if (result != null) {
      kind = Finding.Kind.CANCELLED;
      cancels.add(id);
    } else if (!order.getReference().equals(NO_REFERENCE)) {
      payableIds.put(order.getReference(), id);
    }
    if (result == null && mayHaveForgottenKeys) {
      addFinding(Finding.Kind.UNKNOWN, id, Finding.describeOrder(order));
    } else {
      addFinding(kind, id, detail);
    }
  }

  /** An old release could prove that the order of a revoked gateway never executes. */
  private boolean canExecute(OldOrder order) {
    return order.state() == OldOrder.State.OPEN
        && !(order.operation() instanceof Operation.Reservation)
        && !log.isRevokedBeforeUpgrade(order.gatewayId());
  }

  private void addFailedReferences(EntryId id) {
    listReferences(id)
        .filter(reference -> reference.version() != DERIVED_UUID_VERSION)
        .forEach(failedReferences::add);
  }

  private Finding markSharedReference(Finding finding) {
    EntryId id = finding.id();
    int orderCount =
        id == null || finding.kind() != Finding.Kind.UNPAID
            ? 0
            : listReferences(id)
                .mapToInt(reference -> payableIds.get(reference).size())
                .max()
                .orElse(0);
    return orderCount < 2
        ? finding
        : new Finding(
            Finding.Kind.REFERENCE_SHARED,
            id,
            finding.key(),
            "%s, is not paid. Only one of the %d unpaid orders with that reference can be"
                .formatted(finding.detail(), orderCount));
  }

  private String describeAttempt(OldOrder order) {
    OldLog.Entry entry = oldEntries.get(order.getEntryKey());
    return Finding.describeOrder(order)
        + (entry != null && order.isOwnEntry(entry.operation(), entry.outcome())
            ? ", " + entry.outcome()
            : ", not executed before the upgrade");
  }

  private void addFinding(Finding.Kind kind, EntryId id, String detail) {
    findings.add(createFinding(kind, id, detail));
  }

  private static long countDifferentOrders(List<OldOrder> attempts) {
    return attempts.stream()
        .map(OldOrder::operation)
        .filter(operation -> !(operation instanceof Operation.Cancel))
        .filter(operation -> !(operation instanceof Operation.Reservation))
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
}

package org.zinnia.history.audit;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Findings;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.document.UnusedSequenceDocument;
import org.zinnia.protocol.document.UnusedSequenceDocument.Status;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Compares documents that are each valid under the same newest epoch. */
public final class CaseAudit {
  private record NamedReceipt(String name, Receipt receipt) {}

  private record NamedSummary(String name, IncidentSummary summary) {}

  private record UnusedSequence(String name, UnusedSequenceDocument document, boolean isUnusable) {
    EntryKey getKey() {
      return EntryKey.of(document.gatewayId(), EntryId.ofSequence(document.sequence()));
    }

    /** Returns whether the proof and {@code receipt} cannot be of one history. */
    boolean contradictsReceipt(Receipt receipt) {
      return receipt.blockProof().header().height() <= document.header().height()
          || (isUnusable && receipt.outcome() == Outcome.APPLIED);
    }
  }

  private record PaidReference(int bank, UUID reference) {}

  private final EpochHistory history;
  private final List<UnusedSequence> unusedSequences = new ArrayList<>();
  private final List<NamedReceipt> finalReceipts = new ArrayList<>();
  private final Map<EntryKey, List<NamedReceipt>> currentReceipts = new HashMap<>();
  private final Map<PaidReference, List<NamedReceipt>> payments = new HashMap<>();
  private final List<NamedReceipt> closedReceipts = new ArrayList<>();
  private final Map<BlockId, String> reversalNames = new HashMap<>();
  private final Set<Digest> closedResults = new HashSet<>();
  private final Map<Digest, String> revertingBundleNames = new HashMap<>();
  private final Map<Integer, NamedSummary> summaries = new HashMap<>();
  private final List<String> disagreements = new ArrayList<>();

  public CaseAudit(EpochHistory history) {
    this.history = history;
  }

  public void addDocument(String name, Document document, Verdict verdict) {
    if (document instanceof ReceiptDocument receipt) {
      addReceipt(new NamedReceipt(name, receipt.receipt()), verdict);
    } else if (document instanceof ReversalDocument(_, _, ReversalProof reversal, _, _)) {
      reversalNames.putIfAbsent(
          reversal.displacedReceipt().blockProof().header().computeId(), name);
      if (reversal.current() != null) {
        addReceipt(new NamedReceipt(name, reversal.current()), verdict);
      }
    } else if (document instanceof UnusedSequenceDocument unused
        && verdict.sequenceStatus() != Status.UNCONFIRMED) {
      unusedSequences.add(
          new UnusedSequence(name, unused, verdict.sequenceStatus() == Status.UNUSABLE));
    }
  }

  /** Returns whether a receipt that only a closed epoch certified has this result hash. */
  public boolean hasClosedResult(Digest resultHash) {
    return closedResults.contains(resultHash);
  }

  /**
   * {@code revertedResults} are the bundle's reverted ones for which {@link #hasClosedResult}
   * holds.
   */
  public void addBundle(String name, BundleVerifier.Result bundle, Set<Digest> revertedResults) {
    bundle.displacedIds().forEach(id -> reversalNames.putIfAbsent(id, name));
    if (bundle.isConfirmed()) {
      revertedResults.forEach(resultHash -> revertingBundleNames.putIfAbsent(resultHash, name));
    }
    BundleManifest manifest = bundle.manifest();
    NamedSummary other =
        summaries.putIfAbsent(manifest.incident(), new NamedSummary(name, manifest.summary()));
    if (other != null && !hasSameFigures(other.summary, manifest.summary())) {
      disagreements.add(
          "%s and %s give different figures for incident %d."
              .formatted(other.name, name, manifest.incident()));
    }
  }

  public List<String> getDisagreements() {
    return Stream.concat(disagreements.stream(), describeUses(true).stream()).toList();
  }

  /** Names each number that was used after the checkpoint at which it is shown to be unused. */
  public List<String> describeLaterUses() {
    return describeUses(false);
  }

  /** A receipt lacks the currency of an account, unless that is in the genesis. */
  public List<String> describeCurrencies() {
    Map<Long, NamedReceipt> openings = new HashMap<>();
    for (NamedReceipt named : finalReceipts) {
      if (named.receipt.content().operation() instanceof Operation.OpenAccount opening
          && named.receipt.outcome() == Outcome.APPLIED) {
        openings.put(opening.accountId(), named);
      }
    }
    List<String> findings = new ArrayList<>();
    for (NamedReceipt named : finalReceipts) {
      if (!(named.receipt.content().operation() instanceof Operation.Transfer transfer)
          || named.receipt.outcome() != Outcome.APPLIED) {
        continue;
      }
      NamedReceipt source =
          openings.getOrDefault(transfer.debitAccount(), openings.get(transfer.creditAccount()));
      if (source != null
          && source.receipt.content().operation() instanceof Operation.OpenAccount opening) {
        findings.add(
            "The amount in %s is %s, as %s shows."
                .formatted(
                    named.name,
                    Findings.describeAmount(
                        BigInteger.valueOf(transfer.amount()), opening.currency()),
                    source.name));
      }
    }
    return findings;
  }

  /** Returns the first epoch whose record is known. A compact anchor omits the earlier ones. */
  public int getFirstRecordedEpoch() {
    return history.hasAllRecords() ? 0 : history.getFirstEpoch();
  }

  /**
   * Returns the epoch changes from {@link #getFirstRecordedEpoch} on that displaced a block or
   * proved a key, and have no bundle here.
   */
  public List<Integer> listMissingIncidents() {
    return history.getRecords().subList(getFirstRecordedEpoch(), history.getEpoch()).stream()
        .filter(
            record ->
                !record.decision().displaced().isEmpty() || !record.decision().proofs().isEmpty())
        .map(EpochRecord::getClosedEpoch)
        .filter(epoch -> !summaries.containsKey(epoch))
        .toList();
  }

  /** Says what the other documents show about each receipt that only a closed epoch certified. */
  public List<String> describeClosedReceipts() {
    List<String> findings = new ArrayList<>();
    for (NamedReceipt closed : closedReceipts) {
      String reversalName = reversalNames.get(closed.receipt.blockProof().header().computeId());
      NamedReceipt current =
          findCurrentReceipt(closed.receipt, other -> isSurvivingResult(closed.receipt, other));
      if (reversalName != null) {
        findings.add(
            "The block of the receipt in %s is displaced, as %s shows."
                .formatted(closed.name, reversalName));
      }
      String bundleName = revertingBundleNames.get(hashResult(closed.receipt));
      if (reversalName != null && bundleName != null) {
        findings.add(
            "The result in %s is reverted as of the end of the replay, as %s shows."
                .formatted(closed.name, bundleName));
      }
      for (UnusedSequence unused : unusedSequences) {
        if (unused.getKey().equals(closed.receipt.content().getKey())
            && unused.contradictsReceipt(closed.receipt)) {
          findings.add(
              "The receipt in %s is not in the history, as %s shows."
                  .formatted(closed.name, unused.name));
        }
      }
      if (current != null) {
        findings.add(
            "The result in %s is %s by %s."
                .formatted(
                    closed.name,
                    hasSameResult(closed.receipt, current.receipt) ? "confirmed" : "superseded",
                    current.name));
      }
    }
    return findings;
  }

  private List<String> describeUses(boolean areContradictory) {
    List<String> findings = new ArrayList<>();
    for (UnusedSequence unused : unusedSequences) {
      List<NamedReceipt> uses = currentReceipts.get(unused.getKey());
      NamedReceipt use = uses == null ? null : uses.getFirst();
      if (use != null && unused.contradictsReceipt(use.receipt) == areContradictory) {
        findings.add(
            (areContradictory
                    ? "%s excludes the entry in %s, which shows a fork. Present the receipt with 'zinnia evidence submit'."
                    : "The number in %s was used after its checkpoint, as %s shows.")
                .formatted(unused.name, use.name));
      }
    }
    return findings;
  }

  private void addReceipt(NamedReceipt added, Verdict verdict) {
    if (verdict.finality() == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH) {
      closedReceipts.add(added);
      closedResults.add(hashResult(added.receipt));
      return;
    }
    if (verdict.finality() == BlockVerdict.FINAL) {
      finalReceipts.add(added);
    }
    NamedReceipt other =
        findCurrentReceipt(added.receipt, receipt -> isWithinRetention(receipt, added.receipt));
    EntryKey key = added.receipt.content().getKey();
    if (other == null) {
      currentReceipts.computeIfAbsent(key, _ -> new ArrayList<>()).add(added);
      addPayment(added);
    } else if (!hasSameResult(other.receipt, added.receipt)) {
      disagreements.add(
          "%s and %s give different results for %s, which shows a fork. Present both with 'zinnia evidence submit'."
              .formatted(other.name, added.name, describeKey(key)));
    }
  }

  /** Releases with sequence numbers could pay a reference twice, and zero is no reference. */
  private void addPayment(NamedReceipt added) {
    EntryContent content = added.receipt.content();
    if (added.receipt.outcome() != Outcome.APPLIED
        || content.id().isSequence()
        || !(content.operation() instanceof Operation.Transfer transfer)
        || transfer.reference().equals(new UUID(0, 0))) {
      return;
    }
    PaidReference paid = new PaidReference(content.getKey().getBank(), transfer.reference());
    List<NamedReceipt> others = payments.computeIfAbsent(paid, _ -> new ArrayList<>());
    others.stream()
        .filter(other -> isWithinRetention(other.receipt, added.receipt))
        .findFirst()
        .ifPresent(
            other ->
                disagreements.add(
                    "%s and %s both pay the reference %s of bank %d, which shows a fork. Present both with 'zinnia evidence submit'."
                        .formatted(other.name, added.name, paid.reference, paid.bank)));
    others.add(added);
  }

  /** Returns a saved or final receipt for the key of {@code receipt}. */
  private @Nullable NamedReceipt findCurrentReceipt(Receipt receipt, Predicate<Receipt> isSameUse) {
    return currentReceipts.getOrDefault(receipt.content().getKey(), List.of()).stream()
        .filter(named -> isSameUse.test(named.receipt))
        .findFirst()
        .orElse(null);
  }

  /** The block of {@code closed} can be in the history or displaced. */
  private boolean isSurvivingResult(Receipt closed, Receipt current) {
    return closed.blockProof().header().equals(current.blockProof().header())
        || ReversalProof.isSameUse(closed, current, history);
  }

  private static boolean isWithinRetention(Receipt first, Receipt second) {
    return !isForgotten(first, second) && !isForgotten(second, first);
  }

  /** Returns whether the ledger can have forgotten the id of {@code earlier} at {@code later}. */
  private static boolean isForgotten(Receipt earlier, Receipt later) {
    return !earlier.content().id().isSequence()
        && earlier.blockProof().header().height()
            <= later.blockProof().header().getHorizon().height();
  }

  private static String describeKey(EntryKey key) {
    return key.id().isSequence()
        ? "entry %s of gateway %s".formatted(key.id(), Ids.formatGatewayId(key.owner()))
        : "payment %s of bank %d".formatted(key.id(), key.owner());
  }

  private static Digest hashResult(Receipt receipt) {
    return receipt.content().hashResult(receipt.outcome());
  }

  private static boolean hasSameResult(Receipt first, Receipt second) {
    return first.content().isSamePayment(second.content()) && first.outcome() == second.outcome();
  }

  /**
   * Two replicas can hold certificates for different tips of a branch whose last blocks are empty.
   */
  private static boolean hasSameFigures(IncidentSummary first, IncidentSummary second) {
    return first.keptCount() == second.keptCount()
        && first.replayedCount() == second.replayedCount()
        && first.revertedCount() == second.revertedCount()
        && first.netChanges().equals(second.netChanges());
  }
}

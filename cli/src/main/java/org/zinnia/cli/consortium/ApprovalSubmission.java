package org.zinnia.cli.consortium;

import java.time.Duration;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.GovernanceClient;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.receipt.Receipt;

/** Submits each approval of a proposal by itself, so that a refused one holds up no other. */
public final class ApprovalSubmission {
  private static final long POLL_MILLIS = 250;

  private final GovernanceClient client;
  private final Duration timeout;
  private final int requiredCount;
  private final Map<Integer, String> failures = new ConcurrentSkipListMap<>();

  public ApprovalSubmission(ClientRuntime runtime, Duration timeout) {
    client = new GovernanceClient(runtime);
    this.timeout = timeout;
    requiredCount = ProposalDocument.getRequiredCount(runtime.getHistory());
  }

  /**
   * Returns once final receipts show an admin quorum of applied approvals and no later decision has
   * changed their effect, or throws {@link CommandException}.
   */
  public void submitApprovals(Proposal.LedgerProposal proposal, List<AdminSignature> signatures)
      throws InterruptedException, ExecutionException {
    BankSet applied = BankSet.EMPTY;
    boolean isRejected = false;
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    // A bank can have a second signature, under a replaced key, which replicas refuse.
    IdentityHashMap<Future<Optional<Receipt>>, Entry> entriesByResult = new IdentityHashMap<>();
    NavigableMap<Long, Entry> appliedByHeight = new TreeMap<>();
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      CompletionService<Optional<Receipt>> results = new ExecutorCompletionService<>(threads);
      for (AdminSignature signature : signatures) {
        Entry entry =
            new Entry(
                proposal.epoch(), proposal.createContent(signature.bank()), signature.signature());
        entriesByResult.put(results.submit(() -> submitEntry(signature.bank(), entry)), entry);
      }
      for (int count = 0; count < signatures.size() && applied.size() < requiredCount; count++) {
        Future<Optional<Receipt>> result = results.take();
        Receipt receipt = result.get().orElse(null);
        if (receipt != null) {
          int bank = Ids.getGatewayBank(receipt.content().gatewayId());
          failures.put(bank, receipt.outcome().name());
          isRejected |= receipt.outcome().isRejected();
          if (receipt.outcome() == Outcome.APPLIED) {
            applied = applied.add(bank);
            appliedByHeight.put(
                receipt.blockProof().header().height(),
                Objects.requireNonNull(entriesByResult.get(result)));
          }
        }
      }
      threads.shutdownNow();
    }
    if (applied.size() < requiredCount) {
      Arrays.stream(applied.toArray()).forEach(failures::remove);
      throw new CommandException(
          isRejected ? ExitCodes.INVALID : ExitCodes.UNAVAILABLE,
          "the approvals of banks %s are applied and final, and %d are required; the others by bank: %s"
              .formatted(applied, requiredCount, failures));
    }
    requireInForce(appliedByHeight.lastEntry().getValue(), deadlineNanos);
  }

  /** A repeated submission gets the receipts of the first, which say nothing about the present. */
  private void requireInForce(Entry lastApproval, long deadlineNanos) throws InterruptedException {
    Boolean isInForce;
    while ((isInForce = client.checkInForce(lastApproval)) == null) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "the proposal took effect, but too few current replicas say whether a later decision has replaced it");
      }
      Thread.sleep(POLL_MILLIS);
    }
    if (!isInForce) {
      throw new CommandException(
          ExitCodes.INVALID,
          "the proposal is obsolete: it took effect earlier, and a later decision has replaced it; create a new one");
    }
  }

  /** Returns only a final receipt, because a recovery can change any other. */
  private Optional<Receipt> submitEntry(int bank, Entry entry) throws InterruptedException {
    failures.putIfAbsent(
        bank,
        entry.content().operation() instanceof Operation.ApproveCreditLimit
            ? "no receipt; the account may not be open"
            : "no receipt");
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      Duration remaining = Duration.ofNanos(deadlineNanos - System.nanoTime());
      Receipt receipt =
          client
              .submitAdminEntries(List.of(entry), remaining, refusal -> failures.put(bank, refusal))
              .get(entry.content());
      if (receipt == null || receipt.blockProof().isFinal()) {
        return Optional.ofNullable(receipt);
      }
      failures.put(bank, receipt.outcome() + ", but not final");
      Thread.sleep(POLL_MILLIS);
    }
  }
}

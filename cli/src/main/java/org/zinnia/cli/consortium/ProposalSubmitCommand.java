package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.release.UpgradeApproval;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "submit",
    description = {
      "Submit a signed proposal and wait for its result. It needs no key, and is safe to repeat.",
      "A committee change or an upgrade stops writes, so it is sent only if enough seats can finish it.",
      "Exit code 0: in force. 1: invalid, incomplete or obsolete. 3: not sent, or not finished in time."
    },
    footer = "  zinnia proposal submit signed/*.json --genesis genesis.json")
final class ProposalSubmitCommand extends BaseCommand {
  private static final long POLL_MILLIS = 250;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

  @Parameters(
      paramLabel = "FILE",
      arity = "1..*",
      description = "The proposal, or signed copies of it.")
  private List<Path> files;

  @Mixin private GenesisOption genesis;

  @Option(
      names = "--force",
      description = "Send it although it may not finish. Writes can then stay stopped.")
  private boolean isForced;

  @Option(
      names = "--timeout",
      paramLabel = "SECONDS",
      description = "How long to wait for the result.")
  private int timeoutSeconds = 60;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    VerifiedProposal verified = VerifiedProposal.readCopies(files, genesis.readHistoryOnline());
    ProposalDocument document = verified.document();
    var missingSigners = document.proposal().getRequiredSigners().subtract(document.getSigners());
    InvalidDataException.require(
        document.isComplete(verified.history()),
        "%d banks have signed and %d must%s",
        document.getSigners().size(),
        ProposalDocument.getRequiredCount(verified.history()),
        missingSigners.isEmpty()
            ? ""
            : "; of the banks whose seats change, " + missingSigners + " have not signed");
    try (ClientRuntime runtime = genesis.connectRuntime()) {
      // Throws if the proposal is for another successor of an epoch than the replicas'.
      document.mergeEpochs(runtime.getHistory());
      String result =
          switch (document.proposal()) {
            case Proposal.ChangeSeats change ->
                submitChange(runtime, change.toChange(document.listSignatures()));
            case Proposal.WaiveSupermajority waiver ->
                submitWaiver(runtime, waiver.toWaiver(document.listSignatures()));
            case Proposal.Upgrade upgrade ->
                submitUpgrade(runtime, upgrade.toApproval(document.listSignatures()));
            case Proposal.OpenFundingAccount funding -> {
              submitApprovals(runtime, funding, document.listSignatures());
              yield "The funding account %s is open."
                  .formatted(Ids.formatAccountId(funding.accountId()));
            }
            case Proposal.Decide decision -> {
              submitApprovals(runtime, decision, document.listSignatures());
              yield "The decision has taken effect, and that is final.";
            }
          };
      Committee committee = runtime.getHistory().getCommittee();
      printResult(
          createObject()
              .put("id", document.computeId().toHex())
              .put("epoch", committee.getEpoch())
              .put("committee_size", committee.getSize())
              .put("result", result),
          result);
    }
    return ExitCodes.SUCCESS;
  }

  private String submitChange(ClientRuntime runtime, CommitteeChange change)
      throws InterruptedException {
    SeatStatuses statuses = SeatStatuses.surveySeats(runtime);
    if (statuses.getEpoch() == change.epoch()) {
      checkPrecondition(statuses, () -> statuses.findUnmetPrecondition(change));
      sendDocument(runtime, change.epoch(), client -> client.submitCommitteeChange(change));
    }
    CommitteeChange decided = waitForRecord(runtime, change.epoch()).decision().change();
    Digest chainId = runtime.getHistory().getChainId();
    InvalidDataException.require(
        decided != null
            && Arrays.equals(decided.createSignedBytes(chainId), change.createSignedBytes(chainId)),
        "epoch %d closed without this change; create a new proposal for epoch %d",
        change.epoch(),
        runtime.getHistory().getEpoch());
    return describeNextEpoch(runtime, change.epoch());
  }

  private String submitWaiver(ClientRuntime runtime, Waiver waiver) throws InterruptedException {
    SeatStatuses statuses = SeatStatuses.surveySeats(runtime);
    if (statuses.getEpoch() == waiver.epoch()) {
      checkPrecondition(statuses, () -> statuses.findUnmetPrecondition(waiver));
      sendDocument(runtime, waiver.epoch(), client -> client.submitWaiver(waiver));
    }
    waitForRecord(runtime, waiver.epoch());
    return describeNextEpoch(runtime, waiver.epoch());
  }

  private String submitUpgrade(ClientRuntime runtime, UpgradeApproval approval)
      throws InterruptedException {
    int version = approval.protocolVersion();
    SeatReleases releases = SeatReleases.surveySeats(runtime);
    if (!releases.isInForce(version)) {
      approval.verify(runtime.getHistory());
      reportPrecondition(
          SeatStatuses.surveySeats(runtime).isFrozen()
              ? "the epoch is changing"
              : releases.findUnmetPrecondition(version, approval.omittedSeats()));
      int acceptedCount = new QueryClient(runtime, null).submitUpgrade(approval);
      printProgress(acceptedCount + " replicas accepted it. Waiting for the new release.");
    } else if (!approval.isRevoked(runtime.getHistory())) {
      // Late nodes get it from the seats, and all of those can have lost their data.
      new QueryClient(runtime, null).submitUpgrade(approval);
    }
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (!releases.isInForce(version)) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "it was sent, but no quorum is writable under protocol version %d after %d s; 'zinnia status --all' shows each seat's release"
                .formatted(version, timeoutSeconds));
      }
      Thread.sleep(POLL_MILLIS);
      releases = SeatReleases.surveySeats(runtime);
    }
    return "Protocol version %d is in force. Banks %s run it."
        .formatted(version, releases.findRunningSeats(version));
  }

  private void submitApprovals(
      ClientRuntime runtime, Proposal.LedgerProposal proposal, List<AdminSignature> signatures)
      throws InterruptedException, ExecutionException {
    int epoch = runtime.getHistory().getEpoch();
    InvalidDataException.require(
        epoch == proposal.epoch(),
        "the proposal is for epoch %d, but the current epoch is %d; unless it has taken effect, create a new one",
        proposal.epoch(),
        epoch);
    new ApprovalSubmission(runtime, Duration.ofSeconds(timeoutSeconds))
        .submitApprovals(proposal, signatures);
  }

  /** A healthy replica can be some blocks behind the others, so it gets time to reach them. */
  private void checkPrecondition(
      SeatStatuses statuses, Supplier<@Nullable String> findUnmetPrecondition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + CATCH_UP_TIMEOUT.toNanos();
    String unmetPrecondition = findUnmetPrecondition.get();
    while (unmetPrecondition != null && !isForced && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(POLL_MILLIS);
      statuses.refreshStatuses();
      unmetPrecondition = findUnmetPrecondition.get();
    }
    reportPrecondition(unmetPrecondition);
  }

  private void reportPrecondition(@Nullable String unmetPrecondition) {
    if (unmetPrecondition != null && !isForced) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "nothing was sent: " + unmetPrecondition + " (--force sends it anyway)");
    }
    if (unmetPrecondition != null) {
      printProgress("Warning: " + unmetPrecondition + ".");
    }
  }

  /** A refusal because the epoch has closed meanwhile is no error. */
  private void sendDocument(ClientRuntime runtime, int epoch, ToIntFunction<QueryClient> sender) {
    QueryClient client = new QueryClient(runtime, null);
    try {
      printProgress(
          sender.applyAsInt(client)
              + " replicas accepted it. Waiting for epoch "
              + (epoch + 1)
              + ".");
    } catch (InvalidDataException refusal) {
      if (client.listEpochs().getEpoch() == epoch) {
        throw refusal;
      }
    }
  }

  private EpochRecord waitForRecord(ClientRuntime runtime, int epoch) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(timeoutSeconds);
    while (runtime.getHistory().getEpoch() == epoch) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "it was sent, but epoch %d has not closed within %d s; 'zinnia status' shows who is awaited"
                .formatted(epoch, timeoutSeconds));
      }
      Thread.sleep(POLL_MILLIS);
      new QueryClient(runtime, null).listEpochs();
    }
    return runtime.getHistory().getRecords().get(epoch);
  }

  private static String describeNextEpoch(ClientRuntime runtime, int closedEpoch) {
    Committee next = runtime.getHistory().getCommittee(closedEpoch + 1);
    return "Epoch %d has begun with %d seats: banks %s."
        .formatted(next.getEpoch(), next.getSize(), next.getBanks());
  }
}

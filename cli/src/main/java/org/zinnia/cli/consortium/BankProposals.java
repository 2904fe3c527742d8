package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.client.ClientRuntime;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Operation.ApproveAccountLimit;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of 'proposal create' by which the consortium acts on a bank. */
final class BankProposals {
  private static final String FILES = " --genesis genesis.json --output proposal.json";
  private static final String NEW_EPOCH =
      "It is a committee change: it pauses writes for a few seconds.";

  private BankProposals() {}

  abstract static class BankChange extends ProposalCreateCommand.Creation {
    @Option(
        names = "--number",
        paramLabel = "N",
        description = "A higher number supersedes a submitted change that cannot finish.")
    private int number;

    abstract BankChanges createChanges(EpochHistory history) throws IOException;

    @Override
    final Proposal createProposal(ClientRuntime runtime) throws IOException {
      EpochHistory history = runtime.getHistory();
      return Proposal.ChangeSeats.ofBanks(history.getEpoch(), number, createChanges(history));
    }
  }

  abstract static class LedgerDecision extends ProposalCreateCommand.Creation {
    abstract Operation createApproval(long nowMillis);

    @Override
    final Proposal createProposal(ClientRuntime runtime) {
      return new Proposal.Decide(
          runtime.getHistory().getEpoch(), createApproval(System.currentTimeMillis()));
    }
  }

  @Command(
      name = "add-bank",
      description = {"Propose new banks. Each gets the next bank id, and no seat.", NEW_EPOCH},
      footer = "  zinnia proposal create add-bank epsilon.json" + FILES)
  static final class AddBank extends BankChange {
    @Parameters(paramLabel = "MEMBER", arity = "1..*", description = "The new banks' member files.")
    private List<Path> memberFiles;

    @Override
    BankChanges createChanges(EpochHistory history) throws IOException {
      List<Member> members = new ArrayList<>();
      for (Path file : memberFiles) {
        members.add(MemberFiles.readMember(file));
      }
      return new BankChanges(members, List.of());
    }
  }

  @Command(
      name = "reset-admin-key",
      description = {
        "Propose to replace a bank's lost or stolen admin key. A bank with a seat runs this itself.",
        NEW_EPOCH
      },
      footer = {
        "  zinnia proposal create reset-admin-key 3 --new-key new-admin.key --replica-key replica.key \\",
        "   " + FILES
      })
  static final class ResetAdminKey extends BankChange {
    @Parameters(paramLabel = "BANK", description = "The bank's id.")
    private Integer bank;

    @Option(
        names = "--new-key",
        required = true,
        paramLabel = "KEY",
        description = "The new admin key's file, or the public key that 'zinnia key show' prints.")
    private String newKey;

    @Option(
        names = "--replica-key",
        paramLabel = "FILE",
        description = "The replica key of the bank's seat. Required if it has one.")
    private @Nullable Path replicaKeyFile;

    @Override
    BankChanges createChanges(EpochHistory history) throws IOException {
      return new BankChanges(
          List.of(),
          List.of(
              BankChanges.KeyReset.create(
                  history,
                  bank,
                  Inputs.readPublicKey(newKey),
                  replicaKeyFile == null ? null : KeyFiles.read(replicaKeyFile))));
    }
  }

  @Command(
      name = "suspend-bank",
      description = "Propose to stop the transfers that a bank sends. It keeps its seat.",
      footer = "  zinnia proposal create suspend-bank 3" + FILES)
  static final class SuspendBank extends LedgerDecision {
    @Parameters(paramLabel = "BANK", description = "The bank's id.")
    private Integer bank;

    @Override
    Operation createApproval(long nowMillis) {
      return new Operation.ApproveSuspension(bank, true, nowMillis);
    }
  }

  @Command(
      name = "resume-bank",
      description = "Propose to end a bank's suspension.",
      footer = "  zinnia proposal create resume-bank 3" + FILES)
  static final class ResumeBank extends LedgerDecision {
    @Parameters(paramLabel = "BANK", description = "The bank's id.")
    private Integer bank;

    @Override
    Operation createApproval(long nowMillis) {
      return new Operation.ApproveSuspension(bank, false, nowMillis);
    }
  }

  @Command(
      name = "account-limit",
      description = "Propose that a bank may have more than 16,777,216 accounts.",
      footer = "  zinnia proposal create account-limit 3 --accounts 100000000" + FILES)
  static final class RaiseAccountLimit extends LedgerDecision {
    @Parameters(paramLabel = "BANK", description = "The bank's id.")
    private Integer bank;

    @Option(
        names = "--accounts",
        required = true,
        paramLabel = "N",
        description = "The new limit, which is rounded up to a multiple of 512.")
    private Long accountCount;

    @Override
    Operation createApproval(long nowMillis) {
      long pageSize = ApproveAccountLimit.ACCOUNTS_PER_PAGE;
      long pageCount = Math.ceilDiv(accountCount, pageSize);
      InvalidDataException.require(
          ApproveAccountLimit.isValidPageCount(pageCount),
          "--accounts %d must be above %d and at most %d",
          accountCount,
          ApproveAccountLimit.DEFAULT_PAGE_COUNT * pageSize,
          ApproveAccountLimit.MAXIMUM_PAGE_COUNT * pageSize);
      return new ApproveAccountLimit(bank, (int) pageCount);
    }
  }

  @Command(
      name = "credit-limit",
      description = "Propose a new credit limit for an open account.",
      footer = {
        "  zinnia proposal create credit-limit 0:9000 --credit-limit 50000000 \\",
        "   " + FILES
      })
  static final class SetCreditLimit extends LedgerDecision {
    @Parameters(paramLabel = "BANK:INDEX", description = "The account.")
    private String account;

    @Option(
        names = "--credit-limit",
        required = true,
        paramLabel = "N",
        description = "How far below zero it may go, in minor units such as cents.")
    private Long creditLimit;

    @Override
    Operation createApproval(long nowMillis) {
      return new Operation.ApproveCreditLimit(
          IdParser.parseAccountId(account), creditLimit, nowMillis);
    }
  }

  @Command(
      name = "enable-deadlines",
      description =
          "Propose to allow transfers with a deadline on a chain that version 0.1.0 started.",
      footer = "  zinnia proposal create enable-deadlines" + FILES)
  static final class EnableDeadlines extends LedgerDecision {
    @Override
    Operation createApproval(long nowMillis) {
      return new Operation.ApproveDeadlines();
    }
  }
}

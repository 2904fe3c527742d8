package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.option.AdminKeyOption;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.cli.option.SignedCopyOption;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "proposal",
    description =
        "Decide on seats, banks, waivers, credit and upgrades with files that banks sign offline.",
    subcommands = {
      ProposalCreateCommand.class,
      ProposalCommand.Show.class,
      ProposalCommand.Sign.class,
      ProposalCommand.Merge.class,
      ProposalSubmitCommand.class
    },
    footer = "  zinnia proposal show proposal.json --genesis genesis.json")
public final class ProposalCommand extends BaseCommand {
  @Command(
      name = "show",
      description =
          "Verify a proposal, and say what it does and whose signatures it lacks. Offline.",
      footer = "  zinnia proposal show proposal.json --genesis genesis.json")
  static final class Show extends ProposalFileCommand {
    @Parameters(
        paramLabel = "FILE",
        arity = "1..*",
        description = "The proposal, or signed copies of it.")
    private List<Path> files;

    @Override
    public Integer call() throws IOException {
      return printProposal(
          files.getFirst(), VerifiedProposal.readCopies(files, genesis.readHistory()));
    }
  }

  @Command(
      name = "sign",
      description = {
        "Verify a proposal and add the bank's signature. Offline.",
        "Waivers and fresh seats are recorded beside the key file, and checked against the epoch's earlier ones."
      },
      footer =
          "  zinnia proposal sign proposal.json --admin-key admin.key --genesis genesis.json --output alpha.json")
  static final class Sign extends ProposalFileCommand {
    @Parameters(paramLabel = "FILE", description = "The proposal.")
    private Path file;

    @Mixin private AdminKeyOption adminKey;

    @Option(
        names = "--bank",
        paramLabel = "BANK",
        description =
            "The signer's bank id. Needed only for a key that was rotated in during this epoch.")
    private @Nullable Integer bank;

    @Option(
        names = "--seat",
        paramLabel = "FILE",
        description = "The bank's own seat file. Signs only if the proposal has exactly that seat.")
    private @Nullable Path seatFile;

    @Mixin private SignedCopyOption copy;

    @Override
    public Integer call() throws IOException {
      return copy.runExclusively(file, this::signFile);
    }

    private int signFile() throws IOException {
      VerifiedProposal proposal = VerifiedProposal.readCopies(List.of(file), genesis.readHistory());
      if (seatFile != null) {
        proposal.requireSeat(seatFile);
      }
      requirePresentDate(proposal.document().proposal());
      if (proposal.document().proposal()
          instanceof Proposal.Decide(_, Operation.ApproveRetention change)) {
        RetentionOptions.requireMinimumTime(change.retention());
      }
      VerifiedProposal signed = proposal.addApproval(adminKey.file, bank);
      return printProposal(copy.writeCopy(file, signed.document()), signed);
    }

    /** Its holder could submit a later one at that date, and so undo every decision until then. */
    private static void requirePresentDate(Proposal proposal) {
      long versionMillis =
          switch (proposal) {
            case Proposal.Decide(_, Operation.ApproveSuspension change) -> change.versionMillis();
            case Proposal.Decide(_, Operation.ApproveCreditLimit change) -> change.versionMillis();
            case Proposal.Decide(_, Operation.ApproveRetention change) -> change.versionMillis();
            default -> 0;
          };
      Instant now = Instant.now();
      InvalidDataException.require(
          versionMillis <= now.toEpochMilli() + LedgerLimits.MAXIMUM_VERSION_LEAD_MILLIS,
          "the proposal is dated %s, after this machine's time %s, so it would override every decision until then",
          Instant.ofEpochMilli(versionMillis),
          now);
    }
  }

  @Command(
      name = "merge",
      description = "Combine the signatures in signed copies of one proposal. Offline.",
      footer =
          "  zinnia proposal merge signed/*.json --genesis genesis.json --output complete.json")
  static final class Merge extends ProposalFileCommand {
    @Parameters(paramLabel = "FILE", arity = "1..*", description = "The signed copies.")
    private List<Path> files;

    @Mixin private OutputOption output;

    @Override
    public Integer call() throws IOException {
      VerifiedProposal merged = VerifiedProposal.readCopies(files, genesis.readHistory());
      return printProposal(output.createFile(merged.document()), merged);
    }
  }
}

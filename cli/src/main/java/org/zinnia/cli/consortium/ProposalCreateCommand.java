package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.SeatDocument;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.evidence.Proof;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "create",
    description =
        "Write an unsigned proposal for the current epoch. It reads the epoch from the replicas.",
    subcommands = {
      ProposalCreateCommand.ChangeSeats.class,
      ProposalCreateCommand.WaiveSupermajority.class,
      ProposalCreateCommand.OpenFundingAccount.class,
      BankProposals.AddBank.class,
      BankProposals.ResetAdminKey.class,
      BankProposals.SuspendBank.class,
      BankProposals.ResumeBank.class,
      BankProposals.SetCreditLimit.class,
      BankProposals.RaiseAccountLimit.class,
      ProposalCreateCommand.SetRetention.class,
      UpgradeProposalCommand.class,
      BankProposals.EnableDeadlines.class
    },
    footer =
        "  zinnia proposal create committee-change seats/*.json --genesis genesis.json --output proposal.json")
final class ProposalCreateCommand extends BaseCommand {
  abstract static class Creation extends ProposalFileCommand {
    @Mixin private OutputOption output;

    abstract Proposal createProposal(ClientRuntime runtime) throws IOException;

    @Override
    public final Integer call() throws IOException {
      try (ClientRuntime runtime = genesis.connectRuntime()) {
        VerifiedProposal proposal =
            VerifiedProposal.create(createProposal(runtime), runtime.getHistory());
        return printProposal(output.createFile(proposal.document()), proposal);
      }
    }

    static BankSet requireSeats(List<Integer> banks, EpochHistory history) {
      for (int bank : banks) {
        InvalidDataException.require(
            history.getCommittee().getBanks().contains(bank),
            "bank %d has no seat in epoch %d",
            bank,
            history.getEpoch());
      }
      return BankSet.of(banks.stream().mapToInt(Integer::intValue).toArray());
    }
  }

  @Command(
      name = "committee-change",
      description = "Propose to readmit, replace, re-key or retire any number of seats.",
      footer =
          "  zinnia proposal create committee-change seats/*.json --genesis genesis.json --output proposal.json")
  static final class ChangeSeats extends Creation {
    @Parameters(
        paramLabel = "SEAT",
        description = "Seat files from 'zinnia member ready'.",
        showDefaultValue = Visibility.NEVER)
    private List<Path> seatFiles = new ArrayList<>();

    @Option(
        names = "--retire",
        split = ",",
        paramLabel = "BANK",
        description = "Banks that give up their seats.",
        showDefaultValue = Visibility.NEVER)
    private List<Integer> retiredBanks = new ArrayList<>();

    @Option(
        names = "--keep-seats",
        description = "Change no seat. The new epoch makes rotated admin keys sign proposals.")
    private boolean keepsSeats;

    @Option(
        names = "--number",
        paramLabel = "N",
        description = "A higher number supersedes a submitted change that cannot finish.")
    private int number;

    @Override
    Proposal createProposal(ClientRuntime runtime) throws IOException {
      if (keepsSeats != (seatFiles.isEmpty() && retiredBanks.isEmpty())) {
        throw new CommandException(
            ExitCodes.USAGE, "expected seat files or --retire, or else --keep-seats");
      }
      EpochHistory history = runtime.getHistory();
      List<SeatChange> seats = new ArrayList<>();
      Map<Integer, Signature> signatures = new TreeMap<>();
      Map<Integer, MemberDocument> members = new TreeMap<>();
      for (Path file : seatFiles) {
        SeatDocument seat = Documents.read(file, SeatDocument.class);
        SignedFiles.verifyFile(file, () -> seat.verify(history));
        InvalidDataException.require(
            seat.epoch() == history.getEpoch(),
            "%s is for epoch %d, but the current epoch is %d; run 'zinnia member ready' again",
            file,
            seat.epoch(),
            history.getEpoch());
        Signature signature = seat.signature();
        MemberDocument member = seat.member();
        if (signature == null || member == null) {
          throw new InvalidDataException(
              file
                  + " has no signature over its addresses and keys; run 'zinnia member ready' again");
        }
        signatures.put(seat.bank(), signature);
        members.put(seat.bank(), member);
        seats.add(seat.toSeatChange());
      }
      Arrays.stream(requireSeats(retiredBanks, history).toArray())
          .forEach(bank -> seats.add(new SeatChange(bank, null)));
      seats.sort(Comparator.comparingInt(SeatChange::bank));
      return new Proposal.ChangeSeats(
          history.getEpoch(),
          number,
          seats,
          signatures.isEmpty() ? null : List.copyOf(signatures.values()),
          members.isEmpty() ? null : List.copyOf(members.values()),
          null);
    }
  }

  @Command(
      name = "waiver",
      description = {
        "Propose that the named seats finish a stalled epoch change without a supermajority.",
        "All of them must be running. A further waiver must share enough seats with each earlier one."
      },
      footer =
          "  zinnia proposal create waiver --seats 0,1,2,4,5 --genesis genesis.json --output waiver.json")
  static final class WaiveSupermajority extends Creation {
    @Option(
        names = "--seats",
        required = true,
        split = ",",
        paramLabel = "BANK",
        description = "With the proven culprits, at least a quorum.")
    private List<Integer> banks;

    @Override
    Proposal createProposal(ClientRuntime runtime) {
      List<Proof> proofs = new QueryClient(runtime, null).listProofs();
      Committee committee = runtime.getHistory().getCommittee();
      return new Proposal.WaiveSupermajority(
          committee.getEpoch(),
          requireSeats(banks, runtime.getHistory()),
          proofs.stream()
              .filter(proof -> !committee.findBanks(Proof.collectKeys(List.of(proof))).isEmpty())
              .toList());
    }
  }

  @Command(
      name = "funding-account",
      description =
          "Propose an account that may go negative, which is how money enters the ledger.",
      footer = {
        "  zinnia proposal create funding-account 0:9000 --currency EUR --credit-limit 100000000 \\",
        "    --genesis genesis.json --output funding.json"
      })
  static final class OpenFundingAccount extends Creation {
    @Parameters(paramLabel = "BANK:INDEX", description = "The new account.")
    private String account;

    @Option(
        names = "--currency",
        required = true,
        paramLabel = "CODE",
        description = "An ISO 4217 code.")
    private String currencyCode;

    @Option(
        names = "--credit-limit",
        required = true,
        paramLabel = "N",
        description = "How far below zero it may go, in minor units such as cents.")
    private Long creditLimit;

    @Override
    Proposal createProposal(ClientRuntime runtime) {
      return new Proposal.OpenFundingAccount(
          runtime.getHistory().getEpoch(),
          IdParser.parseAccountId(account),
          Inputs.parseCurrency(currencyCode),
          creditLimit);
    }
  }

  @Command(
      name = "retention",
      description = {
        "Propose how long the ledger remembers idempotency keys and references.",
        "It forgets one only when both the time and the count of entries have passed."
      },
      footer = {
        "  zinnia proposal create retention --retention-time 7d --retention-entries 2000000000 \\",
        "    --genesis genesis.json --output proposal.json"
      })
  static final class SetRetention extends BankProposals.LedgerDecision {
    @Mixin private RetentionOptions retention;

    @Override
    Operation createApproval(long nowMillis) {
      return new Operation.ApproveRetention(retention.parseRetention(), nowMillis);
    }
  }
}

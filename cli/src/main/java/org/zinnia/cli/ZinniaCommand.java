package org.zinnia.cli;

import java.util.List;
import org.zinnia.cli.audit.EvidenceCommand;
import org.zinnia.cli.audit.IncidentCommand;
import org.zinnia.cli.audit.LogCommand;
import org.zinnia.cli.audit.ReceiptCommand;
import org.zinnia.cli.audit.TrustCommand;
import org.zinnia.cli.audit.VerifyCommand;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.consortium.GatewayCommand;
import org.zinnia.cli.consortium.GenesisCommand;
import org.zinnia.cli.consortium.KeyCommand;
import org.zinnia.cli.consortium.MemberCommand;
import org.zinnia.cli.consortium.ProposalCommand;
import org.zinnia.cli.journal.JournalCommand;
import org.zinnia.cli.operations.BackupCommand;
import org.zinnia.cli.operations.NodeCommand;
import org.zinnia.cli.operations.StatusCommand;
import org.zinnia.cli.transfer.AccountCommand;
import org.zinnia.cli.transfer.TransferCommand;
import org.zinnia.node.LibraryPreloader;
import org.zinnia.protocol.release.Release;
import picocli.CommandLine.Command;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.Option;

@Command(
    name = "zinnia",
    description = "Runs and uses a Byzantine fault-tolerant settlement log.",
    versionProvider = ZinniaCommand.Version.class,
    subcommands = {
      KeyCommand.class,
      MemberCommand.class,
      GenesisCommand.class,
      NodeCommand.class,
      StatusCommand.class,
      GatewayCommand.class,
      ProposalCommand.class,
      AccountCommand.class,
      TransferCommand.class,
      JournalCommand.class,
      VerifyCommand.class,
      ReceiptCommand.class,
      TrustCommand.class,
      EvidenceCommand.class,
      IncidentCommand.class,
      LogCommand.class,
      BackupCommand.class
    },
    footer = {
      "  zinnia verify evidence.json --genesis genesis.json",
      "",
      "Exit codes: 0 success, 1 invalid or rejected, 2 usage, 3 unavailable or outcome unknown."
    })
public final class ZinniaCommand extends BaseCommand {
  @SuppressWarnings("UnusedVariable")
  @Option(names = "--version", versionHelp = true, description = "Show the version.")
  private boolean isVersionRequested;

  static final class Version implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"zinnia " + Release.CURRENT.name()};
    }
  }

  public static void main(String[] arguments) {
    List<String> words = List.of(arguments);
    switch (words.isEmpty() ? "" : words.getFirst()) {
      case "transfer", "account" -> LibraryPreloader.startForClient();
      case "node" -> {
        if (words.contains("start")) {
          LibraryPreloader.startForNode();
        }
      }
      default -> {}
    }
    CommandRunner.runAndExit(new ZinniaCommand(), arguments);
  }
}

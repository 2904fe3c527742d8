package org.zinnia.cli.consortium;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.ClientRuntime;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.epoch.EpochHistory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

@Command(
    name = "upgrade",
    description = {
      "Propose that every node switches to its staged release; see 'zinnia node stage'.",
      "Every seat that is not left out must have staged it."
    },
    footer = "  zinnia proposal create upgrade --genesis genesis.json --output proposal.json")
final class UpgradeProposalCommand extends ProposalCreateCommand.Creation {
  @Option(
      names = "--protocol-version",
      paramLabel = "N",
      description = "Default: the version that most seats have staged.")
  private @Nullable Integer protocolVersion;

  @Option(
      names = "--without",
      split = ",",
      paramLabel = "BANK",
      description = "Seats to leave out. Each counts as faulty until it has upgraded.",
      showDefaultValue = Visibility.NEVER)
  private List<Integer> omittedBanks = new ArrayList<>();

  @Override
  Proposal createProposal(ClientRuntime runtime) {
    SeatReleases releases = SeatReleases.surveySeats(runtime);
    Integer version = protocolVersion == null ? releases.findStagedVersion() : protocolVersion;
    if (version == null) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "most seats have staged no common protocol version; 'zinnia status --all' shows their releases");
    }
    EpochHistory history = runtime.getHistory();
    Proposal.Upgrade upgrade =
        new Proposal.Upgrade(history.getEpoch(), version, requireSeats(omittedBanks, history));
    upgrade.verifyContent(history);
    InvalidDataException.require(
        !releases.isInForce(version), "the seats already run protocol version %d", version);
    String unmetPrecondition = releases.findUnmetPrecondition(version, upgrade.omittedSeats());
    if (unmetPrecondition != null) {
      throw new CommandException(ExitCodes.UNAVAILABLE, unmetPrecondition);
    }
    return upgrade;
  }
}

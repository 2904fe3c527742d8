package org.zinnia.cli.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ProgressDisplay;
import org.zinnia.cli.base.ThrottledProgress;
import org.zinnia.cli.option.LogOptions;
import org.zinnia.cli.option.OperatorOptions;
import org.zinnia.consensus.sync.SignatureGap;
import org.zinnia.history.audit.BundleExporter;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.file.PendingFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "incident",
    description = "List, show and export epoch changes: forks, exclusions and committee changes.",
    subcommands = {
      IncidentCommand.ListIncidents.class,
      IncidentCommand.Show.class,
      IncidentCommand.Export.class
    },
    footer = "  zinnia incident show 0 --config bank0/node.toml")
public final class IncidentCommand extends BaseCommand {
  private static final String RESOURCE = "/v1/incidents";
  private static final String ID_DESCRIPTION =
      "The incident's id, which is the epoch that it closed.";

  @Command(
      name = "list",
      description = "List the epoch changes that a running node knows.",
      footer = "  zinnia incident list --config bank0/node.toml")
  static final class ListIncidents extends BaseCommand {
    @Mixin private OperatorOptions operator;

    @Override
    public Integer call() throws IOException, InterruptedException {
      JsonNode json = Documents.parseJson(operator.getResource(RESOURCE));
      printResult(json, IncidentText.formatList(json.path("incidents")));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "show",
      description =
          "Show the timeline, the proven keys, the dispositions and each bank's net change.",
      footer = "  zinnia incident show 0 --config bank0/node.toml")
  static final class Show extends BaseCommand {
    private static final long POLL_INTERVAL_MILLIS = 250;

    @Parameters(paramLabel = "ID", description = ID_DESCRIPTION)
    private int id;

    @Mixin private OperatorOptions operator;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int incidentCount =
          Documents.parseJson(operator.getResource(RESOURCE)).path("incidents").size();
      InvalidDataException.require(
          id >= 0 && id < incidentCount,
          "incident %d does not exist: the node knows %d",
          id,
          incidentCount);
      ThrottledProgress progress = new ThrottledProgress(this::printProgress);
      String resource = RESOURCE + "/" + id;
      JsonNode incident = Documents.parseJson(operator.getResource(resource));
      while (incident.path("summary_computing").asBoolean()) {
        progress.accept(incident.path("summary_status").asString());
        Thread.sleep(POLL_INTERVAL_MILLIS);
        incident = Documents.parseJson(operator.getResource(resource));
      }
      JsonNode members = Documents.parseJson(operator.getResource("/v1/members")).path("members");
      printResult(
          incident,
          IncidentText.formatDetails(incident, bank -> members.path(bank).path("name").asString()));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "export",
      description = {
        "Write one bundle from which 'zinnia verify' recomputes the incident offline.",
        "It reads the data directory, and holds every bank's transfers and balances."
      },
      footer = "  zinnia incident export 0 incident-0.bundle --config bank0/node.toml")
  static final class Export extends BaseCommand {
    private static final int SIGNATURE_POLL_COUNT = 60;
    private static final Duration SIGNATURE_POLL_INTERVAL = Duration.ofSeconds(2);
    private static final String EXCLUDED_ADVICE =
        "ask any other bank for the bundle, which 'zinnia verify' checks without trusting it, or export it from the clean machine that you prepare for the readmission";

    @Parameters(index = "0", paramLabel = "ID", description = ID_DESCRIPTION)
    private int id;

    @Parameters(index = "1", paramLabel = "FILE", description = "The file to create.")
    private Path file;

    @Mixin private LogOptions log;

    @Override
    public Integer call() throws IOException, InterruptedException {
      waitForSignatures();
      try (StoredChain chain = log.openChain();
          PendingFile output = new PendingFile(file)) {
        BundleExporter.Result result = writeBundle(chain, output);
        output.publishFile();
        printResult(
            createObject()
                .put("file", file.toString())
                .put("bytes", Files.size(file))
                .put("checksum", result.checksum().toHex())
                .set("summary", RecordMapper.toJson(result.summary())),
            "Wrote %s (%d bytes, checksum %s)."
                .formatted(file, Files.size(file), result.checksum().toHex()),
            IncidentText.formatCounts(result.summary()),
            "Check it with: zinnia verify "
                + file
                + " --genesis genesis.json --reversals-dir reversals");
        return ExitCodes.SUCCESS;
      }
    }

    /** Waits while the log grows, because only a running node backfills. */
    private void waitForSignatures() throws IOException, InterruptedException {
      BlockId previousTip = null;
      for (int pollCount = 0; pollCount < SIGNATURE_POLL_COUNT; pollCount++) {
        try (StoredChain chain = log.openChain()) {
          BlockId tip = chain.store().getCommittedTip();
          if (!new SignatureGap(chain.store()).isOpen() || Objects.equals(tip, previousTip)) {
            return;
          }
          previousTip = tip;
        }
        printProgress("Waiting for the node to fetch the signatures of the other branch");
        Thread.sleep(SIGNATURE_POLL_INTERVAL);
      }
    }

    private BundleExporter.Result writeBundle(StoredChain chain, PendingFile output)
        throws IOException {
      try {
        return new BundleExporter(chain, id)
            .writeBundle(output.getOutput(), new ProgressDisplay(this::printProgress));
      } catch (InvalidDataException exception) {
        requireFollower(chain, exception);
        throw exception;
      } catch (IllegalStateException exception) {
        requireFollower(chain, exception);
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "cannot export incident %d: %s. Retry later. If this log is of an excluded replica, it has ended: %s"
                .formatted(id, exception.getMessage(), EXCLUDED_ADVICE));
      }
    }

    /** Throws if the export failed because the node is excluded, which no retry changes. */
    private void requireFollower(StoredChain chain, RuntimeException failure) throws IOException {
      if (id >= 0 && log.listReplicaKeys().stream().anyMatch(chain::isProvenFaulty)) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "cannot export incident %d: %s. This node's replica key is proven faulty, so it is excluded and has stopped following the log: %s"
                .formatted(id, failure.getMessage(), EXCLUDED_ADVICE));
      }
    }
  }
}

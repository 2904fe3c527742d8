package org.zinnia.cli.consortium;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.FieldTable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.option.AdminKeyOption;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "member",
    description = "Describe banks and prepare their new keys.",
    subcommands = {
      MemberCommand.Create.class,
      MemberCommand.ListMembers.class,
      MemberReadyCommand.class,
      MemberCommand.RotateAdminKey.class
    },
    footer = "  zinnia member list --genesis genesis.json")
public final class MemberCommand extends BaseCommand {
  @Command(
      name = "create",
      description = {
        "Write a public member file, signed by the bank's admin key.",
        "KEY is a key file, or the public key that 'zinnia key show' prints."
      },
      footer = {
        "  zinnia member create --name 'Alpha Bank' --bic ALPHDEFF --admin-key admin.key \\",
        "    --replica-key replica.key --transport-key transport.key --output alpha.json \\",
        "    --peer-address zinnia.alpha.example:7400 --gateway-address zinnia.alpha.example:7401"
      })
  static final class Create extends BaseCommand {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "TEXT",
        description = "The bank's name.")
    private String name;

    @Option(names = "--bic", required = true, paramLabel = "BIC", description = "The bank's BIC.")
    private String bic;

    @Mixin private AdminKeyOption adminKey;

    @Option(
        names = "--replica-key",
        required = true,
        paramLabel = "KEY",
        description = "The key that signs votes.")
    private String replicaKey;

    @Option(
        names = "--transport-key",
        required = true,
        paramLabel = "KEY",
        description = "The key that authenticates connections.")
    private String transportKey;

    @Option(
        names = "--peer-address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where other replicas connect.")
    private String peerAddress;

    @Option(
        names = "--gateway-address",
        required = true,
        paramLabel = "HOST:PORT",
        description = "Where gateways connect.")
    private String gatewayAddress;

    @Option(
        names = "--genesis",
        paramLabel = "FILE",
        description = "The running chain that the machine joins. Omit it only for a new genesis.")
    private @Nullable Path genesisFile;

    @Mixin private OutputOption output;

    @Override
    public Integer call() throws IOException {
      SigningKey key = adminKey.readKey();
      ReplicaIdentity replica =
          new ReplicaIdentity(
              Inputs.readPublicKey(replicaKey),
              Inputs.readPublicKey(transportKey),
              peerAddress,
              gatewayAddress);
      Member member = new Member(name, bic, key.getPublicKey(), replica);
      MemberFiles.checkMember(member);
      Digest chainId =
          genesisFile == null ? null : Documents.readGenesis(genesisFile).computeChainId();
      output.createFile(MemberDocument.sign(member, chainId, key));
      ObjectNode json =
          createObject().put("file", output.file.toString()).setAll(RecordMapper.toJson(member));
      printResult(json, FieldTable.formatFields(json));
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "list",
      description =
          "List the banks of a running chain with their seats, or verify and list member files.",
      footer = {
        "  zinnia member list --genesis genesis.json",
        "  zinnia member list members/*.json"
      })
  static final class ListMembers extends BaseCommand {
    @Parameters(paramLabel = "FILE", description = "Member files.")
    private @Nullable List<Path> files;

    @Option(
        names = "--genesis",
        paramLabel = "FILE",
        description = "The genesis file of the chain to ask.")
    private @Nullable Path genesisFile;

    @Override
    public Integer call() throws IOException {
      ObjectNode json = createObject();
      ArrayNode members = json.putArray("members");
      if (files != null && genesisFile == null) {
        for (Path file : files) {
          members
              .addObject()
              .put("file", file.toString())
              .setAll(RecordMapper.toJson(MemberFiles.readMember(file)));
        }
      } else if (files == null && genesisFile != null) {
        try (ClientRuntime runtime = GenesisOption.createRuntime(genesisFile)) {
          EpochHistory history = new QueryClient(runtime, null).listEpochs();
          json.put("epoch", history.getEpoch());
          history
              .getMembers()
              .forEach(member -> members.add(describeBank(history, members.size())));
        }
      } else {
        throw new CommandException(ExitCodes.USAGE, "expected either member files or --genesis");
      }
      printResult(
          json,
          members
              .valueStream()
              .flatMap(
                  member -> Stream.concat(FieldTable.formatFields(member).stream(), Stream.of("")))
              .toList());
      return ExitCodes.SUCCESS;
    }

    private static ObjectNode describeBank(EpochHistory history, int bank) {
      Member member = history.getMembers().get(bank);
      ReplicaIdentity seat = history.getCommittee().getSeats().get(bank);
      return createObject()
          .put("bank", bank)
          .put("name", member.name())
          .put("bic", member.bic())
          .put("admin_key", history.getCommittee().getAdminKeys().get(bank).toHex())
          .put("has_seat", seat != null)
          .set("replica", seat == null ? null : RecordMapper.toJson(seat));
    }
  }

  @Command(
      name = "rotate-admin-key",
      description = {
        "Replace a bank's admin key. The new key manages gateways and accounts at once. It signs",
        "committee changes, waivers and member files from the next epoch on; keep the old key until then.",
        AdminEntryCommand.EXIT_CODES
      },
      footer =
          "  zinnia member rotate-admin-key 3 --new-key new-admin.key --admin-key admin.key --genesis genesis.json")
  static final class RotateAdminKey extends AdminEntryCommand {
    @Parameters(paramLabel = "BANK", description = "The bank's id.")
    private Integer bank;

    @Option(
        names = "--new-key",
        required = true,
        paramLabel = "FILE",
        description = "The new admin key, which signs a proof of possession.")
    private Path newKeyFile;

    @Override
    public Integer call() throws IOException, InterruptedException {
      return submitRotation(bank, KeyFiles.read(newKeyFile));
    }
  }
}

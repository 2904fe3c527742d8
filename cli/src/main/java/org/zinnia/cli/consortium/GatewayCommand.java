package org.zinnia.cli.consortium;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.http.ServeCommand;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "gateway",
    description = "Manage the keys that may debit a bank's accounts, and serve one over HTTP.",
    subcommands = {
      GatewayCommand.Add.class,
      GatewayLimitCommand.class,
      GatewayCommand.ListGateways.class,
      GatewayCommand.Revoke.class,
      ServeCommand.class
    },
    footer = "  zinnia gateway revoke 0:2 --admin-key admin.key --genesis genesis.json")
public final class GatewayCommand extends BaseCommand {
  @Command(
      name = "add",
      description = {
        "Register a gateway. An id never changes its key and is never reused.",
        "It may debit any account of its bank except funding accounts, until 'gateway limit' changes that.",
        AdminEntryCommand.EXIT_CODES
      },
      footer =
          "  zinnia gateway add 0:2 --public-key gateway.key --admin-key admin.key --genesis genesis.json")
  static final class Add extends AdminEntryCommand {
    @Parameters(paramLabel = "BANK:INDEX", description = "The new gateway. Indexes start at 1.")
    private String gateway;

    @Option(
        names = "--public-key",
        required = true,
        paramLabel = "KEY",
        description = "The gateway's key file, or the public key that 'zinnia key show' prints.")
    private String publicKey;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int gatewayId = parseGatewayId(gateway);
      return submitOperations(
          Ids.getGatewayBank(gatewayId),
          List.of(new Operation.RegisterGateway(gatewayId, Inputs.readPublicKey(publicKey))));
    }
  }

  @Command(
      name = "list",
      description =
          "List the gateways of the caller's bank, as one replica's last checkpoint has them.",
      footer = "  zinnia gateway list --genesis genesis.json --gateway 0:1 --key gateway.key")
  static final class ListGateways extends BaseCommand {
    @Mixin private CallerOptions caller;

    @Override
    public Integer call() throws IOException {
      try (ClientRuntime runtime = caller.createRuntime()) {
        QueryClient queries = caller.createQueryClient(runtime);
        queries.awaitCheckpoint();
        Wire.GetGatewayResponse response = queries.listGateways();
        Wire.ReplicaView view = response.getView();
        ObjectNode json =
            createObject()
                .put("epoch", view.getEpoch())
                .put("height", view.getHeight())
                .put("stale", view.getStale())
                .put("bank_suspended", response.getBankSuspended());
        ArrayNode gateways = json.putArray("gateways");
        List<String> lines =
            new ArrayList<>(
                List.of(
                    "As of the checkpoint at height "
                        + view.getHeight()
                        + (view.getStale() ? ", which is stale:" : ":")));
        if (response.getBankSuspended()) {
          lines.add("The consortium has suspended this bank's transfers.");
        }
        for (Wire.Gateway gateway : response.getGatewaysList()) {
          ObjectNode limits =
              GatewayLimitCommand.describeLimits(
                  WireCodec.decodeValue(gateway.getLimits(), GatewayLimits::read));
          String id = Ids.formatGatewayId(gateway.getGatewayId());
          String key = PublicKey.of(gateway.getPublicKey().toByteArray()).toHex();
          gateways
              .addObject()
              .put("gateway", id)
              .put("public_key", key)
              .put("revoked", gateway.getRevoked())
              .setAll(limits);
          lines.add("%-10s %-8s %s".formatted(id, gateway.getRevoked() ? "revoked" : "valid", key));
          lines.add(
              " ".repeat(20)
                  + limits
                      .propertyStream()
                      .map(
                          field ->
                              field.getKey().replace('_', ' ') + " " + field.getValue().asString())
                      .collect(Collectors.joining(", ")));
        }
        printResult(json, lines);
      }
      return ExitCodes.SUCCESS;
    }
  }

  @Command(
      name = "revoke",
      description = {"Revoke a gateway permanently.", AdminEntryCommand.EXIT_CODES},
      footer = "  zinnia gateway revoke 0:2 --admin-key admin.key --genesis genesis.json")
  static final class Revoke extends AdminEntryCommand {
    @Parameters(paramLabel = "BANK:INDEX", description = "The gateway.")
    private String gateway;

    @Override
    public Integer call() throws IOException, InterruptedException {
      int gatewayId = parseGatewayId(gateway);
      return submitOperations(
          Ids.getGatewayBank(gatewayId), List.of(new Operation.RevokeGateway(gatewayId)));
    }
  }

  static int parseGatewayId(String text) {
    int gatewayId = IdParser.parseGatewayId(text);
    InvalidDataException.require(
        Ids.getGatewayIndex(gatewayId) > 0,
        "%s is the bank's admin identity; gateway indexes start at 1",
        text);
    return gatewayId;
  }
}

package org.zinnia.cli.http;

import io.netty.handler.ssl.SslContext;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.base.ServiceStart;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.AccountCheck;
import org.zinnia.cli.payment.BankDirectory;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.io.SocketAddresses;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "serve",
    description = {
      "Serve payments, balances and the event feed over HTTP, with this gateway's key.",
      "It stores no orders, so several instances can run behind a load balancer. GET /openapi.json describes the API."
    },
    footer = {
      "  zinnia gateway serve --listen 127.0.0.1:8080 --token-file token \\",
      "    --genesis genesis.json --gateway 0:1 --key gateway.key"
    })
public final class ServeCommand extends BaseCommand {
  private static final int MINIMUM_REMOTE_TOKEN_LENGTH = 16;

  @Option(
      names = "--listen",
      paramLabel = "ADDRESS",
      description = "HOST:PORT. Any address but loopback needs TLS.")
  private String listenAddress = "127.0.0.1:8080";

  @Option(
      names = "--token-file",
      required = true,
      paramLabel = "FILE",
      description = "The bearer tokens that callers may present, one on each line.")
  private Path tokenFile;

  @Option(
      names = "--settlement-accounts",
      paramLabel = "FILE",
      description =
          "CSV with the columns bic, currency, index: the accounts for a message that states none.")
  private @Nullable Path settlementAccountsFile;

  @Mixin private CallerOptions caller;

  @ArgGroup(exclusive = false, heading = "TLS:%n")
  private @Nullable TlsOptions tlsOptions;

  static final class TlsOptions {
    @Option(
        names = "--tls-certificate",
        required = true,
        paramLabel = "FILE",
        description = "The certificate chain in PEM.")
    private Path certificateFile;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "Its private key in PEM.")
    private Path keyFile;

    SslContext createContext() throws IOException {
      return ServerTls.createContext(certificateFile, keyFile);
    }
  }

  /** Serves until the JVM shuts down or the thread is interrupted. */
  @Override
  public Integer call() throws IOException {
    return ServiceStart.runStart(this::serveRequests);
  }

  /** Only its start throws, because each request reports its own failure. */
  private int serveRequests() throws IOException {
    InetSocketAddress address = resolveListenAddress();
    BearerTokens tokens =
        BearerTokens.readFile(
            tokenFile, address.getAddress().isLoopbackAddress() ? 1 : MINIMUM_REMOTE_TOKEN_LENGTH);
    SslContext tls = tlsOptions == null ? null : tlsOptions.createContext();
    if (Ids.getGatewayIndex(caller.getGatewayId()) == 0) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--gateway names an admin identity, which cannot pay; indexes start at 1");
    }
    HttpGateway.Limits limits = HttpGateway.Limits.ofCurrentProcess();
    try (ClientRuntime runtime = caller.createRuntime();
        HttpGateway gateway =
            new HttpGateway(
                connectToLog(runtime, limits), tokens, settlementAccountsFile, limits)) {
      String url =
          (tls == null ? "http://" : "https://")
              + NetUtil.toSocketAddressString(gateway.startListening(address, tls));
      Thread shutdownHook = new Thread(gateway::close, "zinnia-shutdown");
      Runtime.getRuntime().addShutdownHook(shutdownHook);
      printResult(createObject().put("url", url), "The gateway is listening at " + url);
      try {
        new CountDownLatch(1).await();
      } catch (InterruptedException _) {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
      }
    }
    return ExitCodes.SUCCESS;
  }

  private InetSocketAddress resolveListenAddress() {
    InetSocketAddress address = SocketAddresses.resolveAddress(listenAddress);
    if (address.isUnresolved()) {
      throw new CommandException(
          ExitCodes.USAGE, "the host of --listen " + listenAddress + " has no address");
    }
    if (!address.getAddress().isLoopbackAddress() && tlsOptions == null) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--listen %s is not a loopback address, so it needs TLS: add --tls-certificate and --tls-key"
              .formatted(listenAddress));
    }
    return address;
  }

  /** Throws if the replicas refuse the key. An outage does not prevent the start. */
  private LogAccess connectToLog(ClientRuntime runtime, HttpGateway.Limits limits)
      throws IOException {
    QueryClient paymentQueries = caller.withAllReplicas().createQueryClient(runtime);
    try {
      paymentQueries.findPayment("any key");
    } catch (UnavailableException exception) {
      printProgress("No replica has confirmed the gateway's key yet: " + exception.getMessage());
    } catch (InvalidDataException refusal) {
      // No usage error: a restart succeeds once the clock is corrected or the key is registered.
      throw new CommandException(ExitCodes.INVALID, String.valueOf(refusal.getMessage()));
    }
    if (settlementAccountsFile != null) {
      new BankDirectory(runtime.getHistory().getMembers())
          .readSettlementAccounts(settlementAccountsFile, null);
    }
    return new LogAccess(
        runtime,
        caller.getGatewayId(),
        caller
            .createClientBuilder(runtime)
            .setOpenLimits(limits.openCount(), limits.getWatchCount())
            .open(),
        caller.createQueryClient(runtime),
        paymentQueries,
        new AccountCheck(runtime.getHistory().getGenesis(), paymentQueries),
        new AccessMonitor(runtime, paymentQueries, caller.getGatewayId()),
        limits.openCount());
  }
}

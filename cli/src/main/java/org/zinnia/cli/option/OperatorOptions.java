package org.zinnia.cli.option;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.io.SocketAddresses;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.document.Documents;
import picocli.CommandLine.Option;

/** The options that name one node's operator API, and the requests to it. */
public final class OperatorOptions {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Option(
      names = "--operator",
      paramLabel = "HOST:PORT",
      description =
          "The node's operator API. Default: from --config, or "
              + NodeConfig.DEFAULT_OPERATOR_ADDRESS
              + ".")
  private @Nullable String address;

  @Option(names = "--config", paramLabel = "FILE", description = "The node's configuration.")
  private @Nullable Path configFile;

  public static OperatorOptions ofConfig(Path configFile) {
    OperatorOptions options = new OperatorOptions();
    options.configFile = configFile;
    return options;
  }

  public boolean isSpecified() {
    return address != null || configFile != null;
  }

  public @Nullable NodeConfig readConfig() throws IOException {
    return configFile == null ? null : NodeConfig.read(configFile);
  }

  public byte[] getResource(String path) throws IOException, InterruptedException {
    return sendRequest(createRequest(path).GET().build());
  }

  public byte[] postResource(String path, byte[] body) throws IOException, InterruptedException {
    return postResource(path, body, TIMEOUT);
  }

  public byte[] postResource(String path, byte[] body, Duration timeout)
      throws IOException, InterruptedException {
    return sendRequest(
        createRequest(path)
            .timeout(timeout)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build());
  }

  private HttpRequest.Builder createRequest(String path) throws IOException {
    NodeConfig config = readConfig();
    String authority =
        Objects.requireNonNullElse(
            address,
            config == null ? NodeConfig.DEFAULT_OPERATOR_ADDRESS : config.operatorListenAddress());
    SocketAddresses.parseAddress(authority);
    return HttpRequest.newBuilder(URI.create("http://" + authority + path)).timeout(TIMEOUT);
  }

  private static byte[] sendRequest(HttpRequest request) throws InterruptedException {
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      HttpResponse<byte[]> response =
          client.send(
              request,
              HttpResponse.BodyHandlers.limiting(
                  HttpResponse.BodyHandlers.ofByteArray(), Documents.MAXIMUM_LENGTH));
      if (response.statusCode() == 200) {
        return response.body();
      }
      boolean isJson =
          response.headers().firstValue("Content-Type").orElse("").equals("application/json");
      String cause =
          isJson
              ? Documents.parseJson(response.body()).path("error").asString("")
              : "not an operator API";
      throw new CommandException(
          response.statusCode() == 400 || response.statusCode() == 413
              ? ExitCodes.INVALID
              : ExitCodes.UNAVAILABLE,
          "%s answered with status %d: %s".formatted(request.uri(), response.statusCode(), cause));
    } catch (IOException exception) {
      throw new CommandException(
          ExitCodes.UNAVAILABLE,
          "cannot reach the operator API at %s (%s). Is the node running?"
              .formatted(request.uri(), exception));
    }
  }
}

package org.zinnia.promises.client;

import static java.util.Objects.requireNonNull;
import static org.zinnia.promises.client.Conversions.toExecution;
import static org.zinnia.promises.client.Conversions.toOptionalExecution;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.LinkShaper;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Verdict;
import org.zinnia.promises.record.Line;
import org.zinnia.promises.record.Order;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.testbed.layout.ClusterDirectory;

/**
 * A bank's application on the client library. It reads requests from standard input, and prints the
 * responses. The arguments are the cluster's directory and the gateway index.
 */
public final class LibraryHost {
  /** One of this many saved receipts is kept for a later {@code watchReceipt}. */
  private static final int STORED_RECEIPT_INTERVAL = 16;

  private final Identities identities;
  private final ClientRuntime runtime;
  private final Map<Integer, GatewayClient> clients = new HashMap<>();
  private final Map<Integer, QueryClient> queryClients = new HashMap<>();
  private volatile List<String> cutReplicas = List.of();
  private volatile long feedDelayMillis;

  private record Listener(ClientRuntime runtime, int bank, int gatewayIndex)
      implements GatewayListener {
    @Override
    public void onRefusal(int replica, Wire.Refusal refusal) {
      printEvent(
          new Event.Refusal(
              replica, bank, gatewayIndex, refusal.getReason().name(), refusal.getRetryable()));
    }

    @Override
    public void onReversal(Submission submission, ReversalProof proof) {
      try {
        printEvent(Conversions.toReversal(proof, runtime.getHistory()));
      } catch (RuntimeException exception) {
        printEvent(new Event.Failure("onReversal has an invalid proof: " + exception));
      }
    }
  }

  private LibraryHost(Identities identities) throws IOException {
    this.identities = identities;
    runtime =
        new ClientRuntime(
            Documents.readAnchor(identities.cluster().getGenesisFile()),
            2,
            (_, replica, _) ->
                cutReplicas.contains(Integer.toString(replica)) ? LinkShaper.CUT : 0);
    runtime.persistEpochs(identities.resolveFile("epochs"));
  }

  public static void main(String[] arguments) throws IOException {
    LibraryHost host =
        new LibraryHost(
            new Identities(
                new ClusterDirectory(Path.of(arguments[0])), Integer.parseInt(arguments[1])));
    BufferedReader input =
        new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Event.Request request = (Event.Request) Line.parseJson(line).event();
      try {
        host.executeRequest(request);
      } catch (RuntimeException exception) {
        printFailure(request, exception);
      }
    }
    Runtime.getRuntime().halt(0);
  }

  static void printEvent(Event event) {
    System.out.println(new Line(event).formatJson() + ";");
  }

  private void executeRequest(Event.Request request) throws IOException {
    int bank = request.bank();
    if (request.action() == Event.Action.CUT_LINKS) {
      cutReplicas = List.of(request.argument().split(","));
      return;
    }
    switch (request.action()) {
      case DELAY_FEEDS -> feedDelayMillis = Long.parseLong(request.argument());
      case SUBMIT, CANCEL -> {
        Order order = requireNonNull(request.order());
        Instant createdAt = Instant.ofEpochMilli(order.createdMillis());
        GatewayClient client =
            getClient(
                bank,
                request.argument().isEmpty()
                    ? identities.gatewayIndex()
                    : Integer.parseInt(request.argument()));
        followSubmission(
            request,
            request.action() == Event.Action.CANCEL
                ? client.cancel(order.key(), createdAt)
                : client.submit(order.key(), Conversions.toOperation(order.transfer()), createdAt));
      }
      case WATCH_RECEIPT ->
          followSubmission(
              request,
              getClient(bank, identities.gatewayIndex())
                  .watchReceipt(Conversions.decodeReceipt(request.argument())));
      case SEND_CONTROL ->
          followSubmission(
              request,
              getClient(bank, 0)
                  .submitAdminEntry(
                      Long.parseLong(request.argument()),
                      Conversions.toOperation(bank, requireNonNull(request.control()))));
      default -> {
        if (!queryClients.containsKey(bank)) {
          queryClients.put(bank, new QueryClient(runtime, identities.createCredentials(bank)));
        }
        startRead(request, requireNonNull(queryClients.get(bank)));
      }
    }
  }

  private GatewayClient getClient(int bank, int gatewayIndex) throws IOException {
    int gatewayId = Ids.createGatewayId(bank, gatewayIndex);
    GatewayClient client = clients.get(gatewayId);
    if (client == null) {
      Credentials credentials =
          new Identities(identities.cluster(), gatewayIndex).createCredentials(bank);
      client =
          GatewayClient.builder(runtime, credentials)
              .setListener(new Listener(runtime, bank, gatewayIndex))
              .open();
      clients.put(gatewayId, client);
    }
    return client;
  }

  private void startRead(Event.Request request, QueryClient queries) {
    Integer replica = request.replica();
    LibraryReader reader =
        new LibraryReader(
            runtime,
            replica == null ? queries : queries.atBank(replica),
            request,
            () -> feedDelayMillis);
    Thread.ofPlatform()
        .start(
            () -> {
              try {
                reader.executeRequest();
              } catch (IOException | InterruptedException | RuntimeException exception) {
                printFailure(request, exception);
              }
            });
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callbacks print every result and failure.
  private static void followSubmission(Event.Request request, Submission submission) {
    submission
        .getSaved()
        .thenAccept(
            result -> {
              if (result.getFinality() == SubmissionResult.Finality.SAVED) {
                printResult(request, result);
              }
            });
    submission
        .getFinal()
        .thenAccept(result -> printResult(request, result))
        .exceptionally(
            failure -> {
              printFailure(request, failure);
              return null;
            });
  }

  private static void printResult(Event.Request request, SubmissionResult result) {
    Receipt receipt = result.receipt();
    boolean storesReceipt = request.id() % STORED_RECEIPT_INTERVAL == 0;
    printEvent(
        new Event.Result(
            request.id(),
            receipt == null ? Verdict.DROPPED : Verdict.EXECUTED,
            toOptionalExecution(receipt),
            toOptionalExecution(result.payingReceipt()),
            storesReceipt && receipt != null && !receipt.blockProof().isFinal()
                ? Conversions.encodeReceipt(receipt)
                : ""));
  }

  private static void printFailure(Event.Request request, Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    switch (failure) {
      case CompletionException _ -> printFailure(request, requireNonNull(failure.getCause()));
      case PaymentConflictException conflict ->
          printEvent(
              new Event.Result(
                  request.id(),
                  Verdict.CONFLICT,
                  toOptionalExecution(
                      conflict.isReferenceConflict()
                          ? conflict.getRejection()
                          : conflict.getReceipt()),
                  conflict.isReferenceConflict() ? toExecution(conflict.getReceipt()) : null,
                  ""));
      case OrderTooOldException _ ->
          printEvent(new Event.Result(request.id(), Verdict.TOO_OLD, message));
      case UnavailableException _ ->
          printEvent(new Event.Result(request.id(), Verdict.UNKNOWN, message));
      default -> printEvent(new Event.Failure(request + " failed with " + failure));
    }
  }
}

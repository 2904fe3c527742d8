package org.zinnia.promises.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.promises.record.Event.Verdict;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Order;
import org.zinnia.promises.record.Transfer;
import org.zinnia.protocol.document.Documents;
import tools.jackson.databind.JsonNode;

/** Executes each request, or each payment file, as one process of the {@code zinnia} command. */
public final class CommandClient implements Client {
  private static final Set<Action> ACTIONS =
      EnumSet.of(
          Action.SUBMIT,
          Action.CANCEL,
          Action.FIND_KEY,
          Action.READ_BALANCE,
          Action.READ_PROVEN_BALANCE,
          Action.LIST_ACCOUNTS);
  private static final int KILLED_EXIT_CODE = 137;

  private final Identities identities;
  private final Consumer<Event> recorder;
  private final Set<Process> processes = ConcurrentHashMap.newKeySet();
  private final RequestThreads threads;

  /** The rows of a file arrive consecutively, and share their bank and creation time. */
  private final List<Event.Request> fileRows = new ArrayList<>();

  public CommandClient(Identities identities, Consumer<Event> recorder) {
    this.identities = identities;
    this.recorder = recorder;
    threads = new RequestThreads(recorder);
  }

  @Override
  public String getName() {
    return "command";
  }

  @Override
  public boolean supportsAction(Action action, int bank) {
    return ACTIONS.contains(action);
  }

  @Override
  public void sendRequest(Event.Request request) {
    if (request.action() != Action.SUBMIT || request.argument().isEmpty()) {
      threads.startCall(request, () -> executeRequest(request));
      return;
    }
    fileRows.add(request);
    if (fileRows.size() == Integer.parseInt(request.argument())) {
      List<Event.Request> rows = List.copyOf(fileRows);
      fileRows.clear();
      threads.startCall(request, () -> submitFile(rows));
    }
  }

  @Override
  public void startProcess() {}

  @Override
  public void killProcess() throws InterruptedException {
    threads.endCalls(() -> processes.forEach(process -> process.toHandle().destroyForcibly()));
  }

  private void executeRequest(Event.Request request) throws IOException, InterruptedException {
    runCommand(
        request.bank(),
        createArguments(request),
        (exitCode, output) -> recorder.accept(parseOutput(request, exitCode, output)));
  }

  private void submitFile(List<Event.Request> rows) throws IOException, InterruptedException {
    Event.Request first = rows.getFirst();
    Path file = identities.resolveFile("payments-" + first.id() + ".csv");
    PaymentFiles.writeOrders(file, rows);
    Instant createdAt = Instant.ofEpochMilli(requireNonNull(first.order()).createdMillis());
    runCommand(
        first.bank(),
        List.of("transfer", "submit", file.toString(), "--created-at=" + createdAt),
        (exitCode, output) ->
            PaymentFiles.readResults(file, rows, exitCode, output.path("error").asString(""))
                .forEach(recorder));
  }

  /** Passes the exit code and the output to {@code handler}, unless the process is killed. */
  private void runCommand(int bank, List<String> command, BiConsumer<Integer, JsonNode> handler)
      throws IOException, InterruptedException {
    List<String> arguments = new ArrayList<>(command);
    arguments.addAll(identities.createCallerOptions(bank));
    arguments.add("--json");
    Process process = JavaProcesses.startProcess(identities, ZinniaCommand.class, arguments);
    processes.add(process);
    byte[] output = process.getInputStream().readAllBytes();
    int exitCode = process.waitFor();
    processes.remove(process);
    if (exitCode != KILLED_EXIT_CODE) {
      handler.accept(exitCode, Documents.parseJson(output));
    }
  }

  private static List<String> createArguments(Event.Request request) {
    List<String> arguments =
        new ArrayList<>(
            switch (request.action()) {
              case SUBMIT -> List.of("transfer", "submit");
              case CANCEL -> List.of("transfer", "cancel");
              case FIND_KEY -> List.of("transfer", "get");
              case READ_BALANCE -> List.of("account", "get", request.argument());
              case READ_PROVEN_BALANCE -> List.of("account", "get", request.argument(), "--proof");
              default -> List.of("account", "list");
            });
    Order order = request.order();
    if (order != null) {
      arguments.add("--idempotency-key=" + order.key());
      arguments.add("--created-at=" + Instant.ofEpochMilli(order.createdMillis()));
    }
    if (request.action() == Action.SUBMIT) {
      Transfer transfer = requireNonNull(order).transfer();
      arguments.add("--from=" + transfer.debit());
      arguments.add("--to=" + transfer.credit());
      arguments.add("--amount=" + transfer.amount());
      arguments.add("--reference=" + transfer.reference());
      arguments.add(acceptsSaved(request) ? "--wait=saved" : "--wait=final");
      if (transfer.deadlineMillis() != null) {
        arguments.add("--not-after=" + Instant.ofEpochMilli(transfer.deadlineMillis()));
      }
    }
    return arguments;
  }

  private static boolean acceptsSaved(Event.Request request) {
    return request.id() % 3 == 0;
  }

  private static Event parseOutput(Event.Request request, int exitCode, JsonNode output) {
    String error = output.path("error").asString("");
    if (request.order() == null && exitCode == 0) {
      return JsonResults.parseBalances(request.id(), output);
    }
    Execution execution = JsonResults.parseExecution(request.bank(), output);
    if (execution != null && isDocumentedExitCode(request, execution, exitCode)) {
      return new Event.Result(request.id(), Verdict.EXECUTED, execution, null, "");
    }
    if (execution == null && exitCode == 1 && request.action() == Action.SUBMIT) {
      return new Event.Result(request.id(), Verdict.CONFLICT, error);
    }
    if (execution == null && exitCode == 3 && !error.startsWith("internal error")) {
      return new Event.Result(request.id(), Verdict.UNKNOWN, output.toString());
    }
    return new Event.Failure(request + " exited with " + exitCode + " and printed " + output);
  }

  /** Only a final result may permit another payment. */
  private static boolean isDocumentedExitCode(
      Event.Request request, Execution execution, int exitCode) {
    boolean isSuccess =
        request.action() == Action.CANCEL ? execution.transfer() == null : execution.isApplied();
    if (execution.isFinal()) {
      return exitCode == (isSuccess ? 0 : 1);
    }
    boolean requiresFinal = request.action() == Action.SUBMIT && !acceptsSaved(request);
    return exitCode == 3
        || (execution.isApplied() && !requiresFinal && exitCode == (isSuccess ? 0 : 1));
  }
}

package org.zinnia.cli.consortium;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.zinnia.cli.base.BaseCommand;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.option.AdminKeyOption;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.cli.option.WaitOptions;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;
import picocli.CommandLine.Mixin;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** A command that signs log entries with a bank's admin key and waits for their receipts. */
public abstract class AdminEntryCommand extends BaseCommand {
  public static final String EXIT_CODES =
      "Exit code 0: applied and final. 1: rejected. 3: the outcome is unknown or not final; it is safe to repeat the command.";

  @Mixin private AdminKeyOption adminKey;

  @Mixin private GenesisOption genesis;

  @Mixin private WaitOptions wait;

  /** Prints each outcome and returns the exit code. */
  public final int submitOperations(int bank, List<? extends Operation> operations)
      throws IOException, InterruptedException {
    return submitOperations(bank, _ -> operations);
  }

  /** The same for operations that depend on what the admin identity reads first. */
  public final int submitOperations(
      int bank, Function<QueryClient, List<? extends Operation>> source)
      throws IOException, InterruptedException {
    return reportOutcomes(executeOperations(bank, adminKey.readKey(), source));
  }

  /**
   * If the replicas refuse the old key, an earlier run can have rotated it. The new key then
   * repeats the rotation, whose rejection as a duplicate proves that.
   */
  final int submitRotation(int bank, SigningKey newKey) throws IOException, InterruptedException {
    SigningKey oldKey = adminKey.readKey();
    List<Operation> rotation = createRotation(bank, newKey);
    try {
      List<AdminSession.Result> results = executeOperations(bank, oldKey, _ -> rotation);
      Receipt receipt = results.getFirst().result().receipt();
      // A concurrent command can take the number of a part of the proof, and an epoch change
      // expires the parts.
      boolean lacksProof = receipt != null && receipt.outcome() == Outcome.REJECTED_NOT_AUTHORIZED;
      return reportOutcomes(lacksProof ? executeOperations(bank, oldKey, _ -> rotation) : results);
    } catch (InvalidDataException refusal) {
      SubmissionResult result =
          executeOperations(bank, newKey, _ -> List.of(rotation.getLast())).getFirst().result();
      boolean isSettled = wait.isSettled(result);
      printResult(
          createObject()
              .put("already_rotated", isSettled)
              .put("finality", Objects.toString(result.getFinality(), null)),
          isSettled
              ? "The new key is already the bank's admin key."
              : "The replicas accept the new key, but that is not final. Keep both keys, and repeat the command.");
      return isSettled ? ExitCodes.SUCCESS : ExitCodes.UNAVAILABLE;
    }
  }

  private List<Operation> createRotation(int bank, SigningKey newKey) throws IOException {
    return KeyPossession.createRotation(genesis.readHistory().getChainId(), bank, newKey);
  }

  private List<AdminSession.Result> executeOperations(
      int bank, SigningKey key, Function<QueryClient, List<? extends Operation>> source)
      throws IOException, InterruptedException {
    try (ClientRuntime runtime = genesis.connectRuntime()) {
      InvalidDataException.require(
          bank >= 0 && bank < runtime.getHistory().getBankCount(), "there is no bank %d", bank);
      Credentials credentials = new Credentials(Ids.createAdminId(bank), key);
      AdminSession session = new AdminSession(runtime, credentials, wait, this::printProgress);
      return session.executeOperations(source.apply(new QueryClient(runtime, credentials)));
    }
  }

  private int reportOutcomes(List<AdminSession.Result> outcomes) {
    ObjectNode json = createObject();
    ArrayNode results = json.putArray("entries");
    List<String> lines = new ArrayList<>();
    int exitCode = ExitCodes.SUCCESS;
    for (AdminSession.Result entry : outcomes) {
      Receipt receipt = entry.result().receipt();
      String outcome = receipt == null ? "UNKNOWN" : receipt.outcome().name();
      SubmissionResult.Finality finality = entry.result().getFinality();
      ObjectNode operation = RecordMapper.toJson(entry.content().operation());
      results
          .addObject()
          .put("outcome", outcome)
          .put("finality", Objects.toString(finality, null))
          .put("sequence", Long.toString(entry.content().sequence()))
          .set("operation", operation);
      lines.add(
          outcome
              + (finality == SubmissionResult.Finality.SAVED ? ", not final: " : ": ")
              + operation
                  .valueStream()
                  .filter(JsonNode::isValueNode)
                  .map(JsonNode::asString)
                  .collect(Collectors.joining(" ")));
      exitCode =
          Math.max(exitCode, wait.selectExitCode(entry.result(), SubmissionResult.Kind.APPLIED));
    }
    printResult(json, lines);
    return exitCode;
  }
}

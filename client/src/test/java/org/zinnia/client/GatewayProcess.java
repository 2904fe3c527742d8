package org.zinnia.client;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A payment application that submits every key at each start. Arguments: journal directory,
 * rotation, ports.
 */
final class GatewayProcess {
  static final int TRANSFER_COUNT = 3;

  private GatewayProcess() {}

  public static void main(String[] arguments) {
    var ports = Arrays.stream(arguments).skip(2).map(Integer::valueOf).toList();
    try (var runtime = new ClientRuntime(MockChain.createGenesis(ports));
        var client =
            GatewayClient.builder(runtime, MockChain.createCredentials())
                .setJournalDirectory(Path.of(arguments[0]))
                .open()) {
      submitAll(client, Integer.parseInt(arguments[1]));
    }
  }

  /**
   * The order differs between starts, so only the journal can give a key its earlier sequence
   * number.
   */
  static List<Submission> submitAll(GatewayClient client, int rotation) {
    var submissions = new ArrayList<Submission>();
    for (int index = 0; index < TRANSFER_COUNT; index++) {
      int amount = 1 + (index + rotation) % TRANSFER_COUNT;
      submissions.add(client.submit("payment-" + amount, MockChain.createTransfer(amount)));
      submissions.getLast().getSaved().join();
    }
    return submissions;
  }
}

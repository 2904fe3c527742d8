package org.zinnia.client;

import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A payment application that submits every key at each start. Arguments: rotation, ports. */
final class GatewayProcess {
  static final int TRANSFER_COUNT = 3;

  private GatewayProcess() {}

  public static void main(String[] arguments) {
    var ports = Arrays.stream(arguments).skip(1).map(Integer::valueOf).toList();
    try (var runtime = new ClientRuntime(MockChain.createGenesis(ports));
        var client = GatewayClient.builder(runtime, MockChain.createCredentials()).open()) {

      submitAll(client, Integer.parseInt(arguments[0]));
    }
  }

  /** The order of the keys differs between starts. */
  static List<Submission> submitAll(GatewayClient client, int rotation) {
    var submissions = new ArrayList<Submission>();
    for (int index = 0; index < TRANSFER_COUNT; index++) {
      int amount = 1 + (index + rotation) % TRANSFER_COUNT;
      submissions.add(
          client.submit("payment-" + amount, MockChain.createTransfer(amount), Instant.EPOCH));
      submissions.getLast().getSaved().join();
    }
    return submissions;
  }
}

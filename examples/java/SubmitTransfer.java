import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.UUID;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.SubmissionResult;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/** Pays 12.50 from account 1:0 to account 2:4, once. Run it in a test cluster's directory. */
public final class SubmitTransfer {
  public static void main(String[] arguments) throws Exception {
    Credentials credentials =
        new Credentials(Ids.createGatewayId(1, 1), KeyFiles.read(Path.of("keys/gateway-1-1.key")));
    UUID reference = UUID.fromString("5b1f6c0a-92d3-4e78-8a41-0c7e3d95b2f6");
    Operation transfer =
        new Operation.Transfer(
            Ids.createAccountId(1, 0), Ids.createAccountId(2, 4), 12_50, reference);
    // An application stores this time with the order, and never takes it from the clock again.
    Instant createdAt = Instant.parse("2025-03-03T09:30:00Z");
    try (ClientRuntime runtime = new ClientRuntime(Documents.readAnchor(Path.of("genesis.json")));
        GatewayClient client = GatewayClient.builder(runtime, credentials).open()) {
      // Any gateway of bank 1 can repeat this key, and gets the same receipt.
      SubmissionResult result =
          client.submit("invoice-7731", transfer, createdAt).awaitFinal(Duration.ofMinutes(2));
      System.out.println(result.getOutcome() + " " + result.getFinality());
    }
  }
}

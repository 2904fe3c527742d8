import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.EventFeed;
import org.zinnia.client.EventId;
import org.zinnia.client.QueryClient;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Waits for the next final transfers of bank 2, prints them and exits. The next run continues after
 * them. An application stores the cursor in the database transaction that books the batch.
 */
public final class ReadFeed {
  private static final Path CURSOR_FILE = Path.of("feed.cursor");

  public static void main(String[] arguments) throws Exception {
    Credentials credentials =
        new Credentials(Ids.createGatewayId(2, 1), KeyFiles.read(Path.of("keys/gateway-2-1.key")));
    Wire.EventCursor cursor =
        Files.exists(CURSOR_FILE)
            ? Wire.EventCursor.parseFrom(Files.readAllBytes(CURSOR_FILE))
            : Wire.EventCursor.getDefaultInstance();
    try (ClientRuntime runtime = new ClientRuntime(Documents.readAnchor(Path.of("genesis.json")));
        EventFeed feed = new QueryClient(runtime, credentials).watchEvents(cursor, false)) {
      EventFeed.Batch batch;
      do {
        batch = feed.readBatch();
        batch.transfers().forEach(ReadFeed::printTransfer);
        DurableFiles.replaceFile(CURSOR_FILE, batch.cursor().toByteArray());
      } while (batch.transfers().isEmpty());
    }
  }

  private static void printTransfer(Receipt receipt) {
    if (receipt.content().operation() instanceof Operation.Transfer transfer) {
      System.out.printf(
          "%d from %s to %s, event %s%n",
          transfer.amount(),
          Ids.formatAccountId(transfer.debitAccount()),
          Ids.formatAccountId(transfer.creditAccount()),
          EventId.of(receipt));
    }
  }
}

import java.nio.file.Path;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.QueryClient;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;

/** Prints the balance of account 1:0, with and without a proof. */
public final class ReadAccount {
  public static void main(String[] arguments) throws Exception {
    Credentials credentials =
        new Credentials(Ids.createGatewayId(1, 1), KeyFiles.read(Path.of("keys/gateway-1-1.key")));
    long accountId = Ids.createAccountId(1, 0);
    try (ClientRuntime runtime = new ClientRuntime(Documents.readAnchor(Path.of("genesis.json")))) {
      QueryClient queries = new QueryClient(runtime, credentials);
      // The newest state, but only one replica's claim.
      System.out.println("claimed " + queries.getAccount(accountId).getAccount().getBalance());

      // A checkpoint can be a few seconds older than a final receipt.
      queries.awaitCheckpoint();
      QueryClient.ProvenAccount account = queries.getProvenAccount(accountId);
      System.out.println(
          account == null
              ? "no such account"
              : "proven " + account.proof().getBalance() + (account.isStale() ? " (stale)" : ""));
    }
  }
}

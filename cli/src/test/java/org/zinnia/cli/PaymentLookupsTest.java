package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.payment.PaymentLookups;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;

@Timeout(60)
class PaymentLookupsTest {
  @Test
  void endsItsRetriesWhenTheRequestIsAbandoned(@TempDir Path directory) throws Exception {
    try (var banks = new TestConsortium(directory)) {
      banks.createDraft();
      banks.approveDraft();
    }
    var credentials =
        new Credentials(
            Ids.createGatewayId(0, 1), KeyFiles.read(directory.resolve("bank0/gateway.key")));
    try (var runtime = new ClientRuntime(Documents.readAnchor(directory.resolve("genesis.json")))) {
      var lookups =
          new PaymentLookups(
              new QueryClient(runtime, credentials), Duration.ofDays(1), _ -> {}, () -> true);

      assertThatThrownBy(() -> lookups.findOrders(List.of("key"), _ -> Instant.now()))
          .isInstanceOf(UnavailableException.class)
          .hasMessageContaining("the request has ended");
    }
  }
}

package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GatewayMetricsTest {
  @Test
  void countsARejectionByItsReason(@TempDir Path directory) throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();

      banks.runJson(
          1,
          "transfer submit --from 0:0 --to 1:0 --amount 1001 --gateway 0:1 --key @bank0/gateway.key"
              + TestConsortium.GENESIS);

      // After a failover, another replica than the bank's own has sent the receipt.
      var metrics = new StringBuilder();
      for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
        String address = banks.getHost("bank" + bank).getConfig().operatorListenAddress();
        try (var body = URI.create("http://" + address + "/metrics").toURL().openStream()) {
          metrics.append(new String(body.readAllBytes(), StandardCharsets.UTF_8));
        }
      }
      assertThat(metrics)
          .contains(
              "zinnia_gateway_rejections_total{reason=\"INSUFFICIENT_FUNDS\"} 1.0",
              "zinnia_gateway_refusals_total{reason=\"INVALID_SIGNATURE\"} 0.0");
    }
  }
}

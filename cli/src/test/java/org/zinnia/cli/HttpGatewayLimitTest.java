package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.HttpCaller.CANCEL_BODY;
import static org.zinnia.cli.HttpCaller.formatOrder;

import java.io.IOException;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.HttpCaller.Reply;

/** A gateway process that cannot take payments, because it is refused or at its limit. */
@Timeout(300)
class HttpGatewayLimitTest {
  /** It allows about 8,000 payments that are not final. */
  private static final int HEAP_MEBIBYTES = 64;

  private static final String SAVED = "?wait=saved&timeout=120";
  private static final String ADMIN = " --admin-key @bank0/admin.key" + TestConsortium.GENESIS;

  @TempDir Path directory;
  private TestConsortium banks;
  private GatewayInstance gateway;
  private HttpCaller caller;

  @BeforeEach
  void startGateway() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    gateway = new GatewayInstance(directory, "", HEAP_MEBIBYTES);
    caller = new HttpCaller(gateway.awaitUrl());
    assertThat(payOrder("first", "?timeout=120").statusCode()).isEqualTo(200);
    assertThat(caller.call("GET", "/readyz", "").statusCode()).isEqualTo(200);
  }

  @AfterEach
  void stopGateway() throws IOException {
    gateway.close();
    banks.close();
  }

  @Test
  void isUnreadyAndReportsRefusedWhileItIsReadOnlyOrRevoked() {
    banks.runJson(0, "gateway limit 0:1 --timeout 120 --role read-only" + ADMIN);
    assertRefusal("READ_ONLY");

    banks.runJson(0, "gateway limit 0:1 --timeout 120 --role paying" + ADMIN);
    TestConsortium.waitUntil(() -> caller.call("GET", "/readyz", "").statusCode() == 200);

    banks.runJson(0, "gateway revoke 0:1 --timeout 120" + ADMIN);
    assertRefusal("revoked");
    assertThat(caller.call("GET", "/v1/payments/first", "").getField("reason"))
        .isEqualTo("REFUSED");
  }

  @Test
  void countsEachSavedPaymentOnceAndAnswersRepeatsAndCancelsAtTheLimit() {
    banks.stopNode("bank3");
    assertThat(payOrder("saved", SAVED).statusCode()).isEqualTo(200);
    for (int index = 0; index < 100; index++) {
      assertThat(caller.call("GET", "/v1/payments/saved?timeout=0", "").statusCode())
          .isEqualTo(202);
    }
    // Replicas can return the receipt with different certificates.
    assertThat(Integer.parseInt(caller.call("GET", "/v1/status", "").getField("non_final_count")))
        .isLessThanOrEqualTo(5);

    int keyIndex = 0;
    for (int rowCount = 1_000; rowCount > 0; rowCount /= 10) {
      while (payOrders(keyIndex, rowCount, "?timeout=0").statusCode() != 503) {
        keyIndex += rowCount;
      }
    }

    assertThat(payOrder("new", SAVED).statusCode()).isEqualTo(503);
    assertThat(payOrder("saved", SAVED).getField("outcome")).isEqualTo("APPLIED");
    assertThat(cancelOrder("saved", SAVED).getField("outcome")).isEqualTo("APPLIED");
    TestConsortium.waitUntil(
        () -> cancelOrder("new", "?timeout=0").getField("reason").equals("NOT_FINAL"));
    TestConsortium.waitUntil(() -> payOrders(0, 10, "?timeout=0").statusCode() != 503);
  }

  private void assertRefusal(String expectedCause) {
    TestConsortium.waitUntil(
        () -> {
          Reply readiness = caller.call("GET", "/readyz", "");
          return readiness.statusCode() == 503 && readiness.body().contains(expectedCause);
        });
    assertThat(payOrder("refused", "?timeout=120").getField("reason")).isEqualTo("REFUSED");
    assertThat(payOrders(0, 2, "?timeout=1").parseBody().findValuesAsString("reason"))
        .containsExactly("REFUSED", "REFUSED");
  }

  private Reply payOrder(String key, String query) {
    return caller.call("PUT", "/v1/payments/" + key + query, formatOrder(1, ""));
  }

  private Reply cancelOrder(String key, String query) {
    return caller.call("POST", "/v1/payments/" + key + "/cancel" + query, CANCEL_BODY);
  }

  private Reply payOrders(int firstIndex, int rowCount, String query) {
    String orders =
        IntStream.range(firstIndex, firstIndex + rowCount)
            .mapToObj(index -> formatOrder(1, ",\"key\":\"order-" + index + "\""))
            .toList()
            .toString();
    return caller.call("POST", "/v1/payments" + query, orders);
  }
}

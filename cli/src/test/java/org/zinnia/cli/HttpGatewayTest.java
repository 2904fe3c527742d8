package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;
import static org.zinnia.cli.HttpCaller.JSON;
import static org.zinnia.cli.HttpCaller.TOKEN;
import static org.zinnia.cli.HttpCaller.formatOrder;
import static org.zinnia.cli.TestConsortium.GENESIS;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.SelfSignedCertificate;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.cli.HttpCaller.Reply;
import tools.jackson.databind.JsonNode;

/**
 * One gateway process with TLS on one chain. {@link HttpCaller} validates each response's schema.
 */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class HttpGatewayTest {
  private static final String WAIT = "?timeout=120";
  private static final String TIME_PARAMETER = "created_at=" + TestConsortium.CREATION_TIME;
  private static final String BEARER = "Bearer " + TOKEN;
  private static final String CSV_HEADER =
      "id,debit_index,credit_bic,credit_index,amount,currency\n";
  private static final int AFTER_OTHERS = Order.DEFAULT + 1;

  private Path directory;
  private TestConsortium banks;
  private GatewayInstance gateway;
  private HttpCaller caller;

  @BeforeAll
  @SuppressWarnings("deprecation") // SelfSignedCertificate
  void startGateway(@TempDir Path temporaryDirectory) throws IOException, CertificateException {
    directory = temporaryDirectory;
    banks = new TestConsortium(directory);
    banks.startChain();
    Files.writeString(
        directory.resolve("settlement.csv"),
        "bic,currency,index\nBANKDEF0,EUR,0\nBANKDEF1,EUR,0\n");
    SelfSignedCertificate certificate = new SelfSignedCertificate("localhost", "EC", 256);
    gateway =
        new GatewayInstance(
            directory,
            " --settlement-accounts @settlement.csv --tls-certificate %s --tls-key %s"
                .formatted(certificate.certificate(), certificate.privateKey()));
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(certificate.cert())
                .build();
    caller =
        new HttpCaller(
            gateway.awaitUrl().replace("https://127.0.0.1", "https://localhost"),
            HttpClient.newBuilder().sslContext(tls.context()).build());
  }

  @AfterAll
  void stopGateway() throws IOException {
    gateway.close();
    banks.close();
  }

  @Test
  void paysAKeyOnceAndRefusesOtherValues() throws IOException {
    long balance = readBalance();
    String path = "/v1/payments/a%2Fb+%C3%A9";
    String order = formatOrder(7, ",\"created_at\":\"" + Instant.now() + "\",\"reference\":null");

    Reply first = caller.call("PUT", path + WAIT, order);

    assertResult(first, 200, "APPLIED");
    assertThat(first.getField("finality")).isEqualTo("FINAL");
    assertThat(first.getField("key")).isEqualTo("a/b+\u00e9");
    assertThat(caller.call("PUT", path + WAIT, order)).isEqualTo(first);
    assertThat(caller.call("POST", path + "/cancel" + WAIT, HttpCaller.CANCEL_BODY))
        .isEqualTo(first);
    Reply conflict = caller.call("PUT", path + WAIT, formatOrder(8, ""));
    assertThat(conflict.statusCode()).isEqualTo(409);
    assertThat(conflict.parseBody().at("/existing/amount").asString()).isEqualTo("7");
    assertThat(readBalance()).isEqualTo(balance - 7);
    Files.writeString(
        directory.resolve("receipt.json"),
        caller.call("GET", path + WAIT, "").parseBody().get("receipt").toString());
    banks.runJson(0, "verify @receipt.json" + GENESIS);
  }

  @Test
  void reportsARejectionOnlyOnceItIsFinal() {
    Reply reply =
        caller.call("PUT", "/v1/payments/large" + WAIT + "&wait=saved", formatOrder(5_000, ""));

    assertResult(reply, 200, "REJECTED");
    assertThat(reply.getField("reason")).isEqualTo("INSUFFICIENT_FUNDS");
    assertThat(reply.getField("finality")).isEqualTo("FINAL");
  }

  @Test
  void cancelsAnUnusedKeyAndALateOrder() {
    assertUnused("cancelled");

    assertResult(
        caller.call("POST", "/v1/payments/cancelled/cancel" + WAIT, HttpCaller.CANCEL_BODY),
        200,
        "CANCELLED");

    assertResult(
        caller.call("PUT", "/v1/payments/cancelled" + WAIT, formatOrder(1, "")), 200, "CANCELLED");
    String lateOrder = formatOrder(1, ",\"not_after\":\"2020-01-01T00:00Z\"");
    assertResult(caller.call("PUT", "/v1/payments/late" + WAIT, lateOrder), 200, "CANCELLED");
  }

  @Test
  void paysAReferenceOnce() {
    String field = ",\"reference\":\"" + UUID.randomUUID() + "\"";
    Reply first = caller.call("PUT", "/v1/payments/first" + WAIT, formatOrder(2, field));

    Reply duplicate = caller.call("PUT", "/v1/payments/second" + WAIT, formatOrder(2, field));

    assertThat(duplicate.getField("reason")).isEqualTo("DUPLICATE_REPAYMENT");
    assertThat(duplicate.parseBody().at("/paid_by/payment_id").asString())
        .isEqualTo(first.getField("payment_id"));
    assertThat(caller.call("PUT", "/v1/payments/third" + WAIT, formatOrder(3, field)).statusCode())
        .isEqualTo(409);
    Reply lookup = caller.call("GET", "/v1/payments/third" + WAIT, "");
    assertThat(duplicate.getField("comparison")).isEqualTo("SAME_VALUES");
    assertThat(lookup.getField("comparison")).isEqualTo("OTHER_VALUES");
    assertThat(lookup.parseBody().at("/paid_by/amount").asString()).isEqualTo("2");
    assertThat(
            banks
                .runJson(1, "transfer get --idempotency-key third" + PayingBank.CALLER)
                .get("comparison")
                .asString())
        .isEqualTo("OTHER_VALUES");
    String array = List.of(formatOrder(3, field + ",\"key\":\"fourth\"")).toString();
    for (int attempt = 0; attempt < 2; attempt++) {
      JsonNode row = caller.call("POST", "/v1/payments" + WAIT, array).parseBody().get(0);
      assertThat(row.get("outcome").asString()).isEqualTo("CONFLICT");
      assertThat(row.at("/existing/amount").asString()).isEqualTo("2");
    }
  }

  @Test
  void findsACreditByItsReferenceAndInTheFeed() {
    UUID reference = UUID.randomUUID();
    String search = "/v1/payments" + WAIT + "&reference=" + reference;
    assertResult(caller.call("GET", search, ""), 202, "UNKNOWN");
    long height =
        banks
            .runJson(
                0,
                "transfer submit --from 1:1 --to 0:1 --amount 9 --timeout 120 --gateway 1:1 --key @bank1/gateway.key --reference "
                    + reference
                    + GENESIS)
            .get("height")
            .asLong();

    assertThat(caller.call("GET", search, "").getField("debit_account")).isEqualTo("1:1");

    Reply batch = caller.call("GET", "/v1/events" + WAIT + "&start_height=" + (height - 1), "");
    assertThat(batch.parseBody().get("events").findValuesAsString("reference"))
        .containsExactly(reference.toString());
    String next = "/v1/events?timeout=0&cursor=" + batch.getField("cursor");
    assertThat(caller.call("GET", next, "").parseBody().get("events")).isEmpty();
    assertProblem(caller.call("GET", next + "&wait=saved", ""), 400, "keep the parameter wait");
    assertProblem(caller.call("GET", next.substring(0, next.length() - 4), ""), 400, "truncated");
  }

  @Test
  void paysAJsonArrayOnceAndNothingOfAChangedOne() {
    long balance = readBalance();
    String body = formatArray(1, "bulk-1", "bulk-2");

    Reply first = caller.call("POST", "/v1/payments" + WAIT, body);

    assertThat(first.statusCode()).isEqualTo(200);
    assertThat(first.parseBody().findValuesAsString("key")).containsExactly("bulk-1", "bulk-2");
    assertThat(caller.call("POST", "/v1/payments" + WAIT, body)).isEqualTo(first);
    assertProblem(
        caller.call("POST", "/v1/payments" + WAIT, formatArray(2, "bulk-3", "bulk-2")),
        409,
        "bulk-2");
    assertUnused("bulk-3");
    assertThat(readBalance()).isEqualTo(balance - 2);
  }

  @Test
  void answersAFileInItsOwnFormat() {
    String message =
        """
        <Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.009.001.08"><FICdtTrf>
        <GrpHdr><MsgId>M</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs>
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
        <CdtTrfTxInf><PmtId><EndToEndId>E</EndToEndId></PmtId>
        <IntrBkSttlmAmt Ccy="EUR">0.03</IntrBkSttlmAmt>
        <Dbtr><FinInstnId><BICFI>BANKDEF0</BICFI></FinInstnId></Dbtr>
        <Cdtr><FinInstnId><BICFI>BANKDEF1</BICFI></FinInstnId></Cdtr>
        </CdtTrfTxInf></FICdtTrf></Document>
        """
            .formatted(Instant.now());
    long balance = readBalance();

    for (int attempt = 0; attempt < 2; attempt++) {
      String rows = CSV_HEADER + "row-1,0,BANKDEF1,0,0.05,EUR\nrow-2,0,BANKDEF1,0,99.00,EUR\n";
      assertThat(
              caller
                  .call(
                      "POST",
                      "/v1/payments" + WAIT + "&" + TIME_PARAMETER,
                      rows,
                      "text/csv; charset=UTF-8",
                      BEARER)
                  .body())
          .contains("row-1,ACSC,", "row-2,RJCT,");
      assertThat(
              caller.call("POST", "/v1/payments" + WAIT, message, "application/xml", BEARER).body())
          .contains("pacs.002.001.10", "<TxSts>ACSC</TxSts>");
    }

    assertProblem(
        caller.call(
            "POST", "/v1/payments", message.replace(">E<", ">&#200;<"), "application/xml", BEARER),
        400,
        "use only ASCII");
    assertThat(readBalance()).isEqualTo(balance - 8);
  }

  @Test
  void sendsNoOrderThatARepeatWouldDateAnew() {
    String undated = formatOrder(1, ",\"key\":\"undated\",\"created_at\":null");
    String late = formatOrder(1, ",\"not_after\":\"2019-01-01T00:00Z\"");
    String rows = "not_after," + CSV_HEADER + "2019-01-01T00:00Z,undated,0,BANKDEF1,0,0.05,EUR\n";
    String missing = "created_at is missing";

    assertProblem(caller.call("PUT", "/v1/payments/undated", undated), 400, missing);
    assertProblem(caller.call("POST", "/v1/payments/undated/cancel", ""), 400, missing);
    assertProblem(caller.call("POST", "/v1/payments", "[" + undated + "]"), 400, missing);
    assertProblem(caller.call("POST", "/v1/payments", rows, "text/csv", BEARER), 400, missing);
    assertProblem(caller.call("PUT", "/v1/payments/undated", late), 400, "after its deadline");
    assertProblem(
        caller.call("POST", "/v1/payments?" + TIME_PARAMETER, rows, "text/csv", BEARER),
        400,
        "after its deadline");

    assertUnused("undated");
    assertThat(
            caller
                .call("POST", "/v1/payments" + WAIT + "&" + TIME_PARAMETER, "[" + undated + "]")
                .body())
        .contains("APPLIED");
  }

  static Stream<Arguments> listInvalidOrders() {
    String order = formatOrder(1, "");
    return Stream.of(
        arguments("", 400, "expected a JSON object"),
        arguments(order.substring(0, 30), 400, "invalid JSON"),
        arguments(order + order, 400, "a second value"),
        arguments(formatOrder(1, ",\"refrence\":\"x\""), 400, "unknown field \"refrence\""),
        arguments(formatOrder(1, ",\"amount\":\"2\""), 400, "amount appears twice"),
        arguments(formatOrder(1, ",\"key\":\"other\""), 400, "differs from the path"),
        arguments(formatOrder(1, ",\"created_at\":\"2999-01-01T00:00Z\""), 400, "over a minute"),
        arguments(
            formatOrder(1, ",\"not_after\":\"2027-01-07\""), 400, "not a time with an offset"),
        arguments(order.replace("\"1\"", "\"12.50\""), 400, "whole number of minor units"),
        arguments(order.replace("\"1\"", "\"9223372036854775808\""), 400, "whole number"),
        arguments(order.replace("\"1\"", "\"-1\""), 400, "whole number"),
        arguments(order.replace("\"1\"", "1"), 400, "amount must be a JSON string"),
        arguments(order.replace("EUR", "JPY"), 400, "in JPY, but the account is in EUR"),
        arguments(order.replace("EUR", "EURO"), 400, "not an ISO 4217 code"),
        arguments(order.replace(",\"currency\":\"EUR\"", ""), 400, "currency is missing"),
        arguments(order.replace("\"0:0", "\"1:1"), 400, "belongs to bank 0"),
        arguments(order.replace("\"0:0", "\"0:77"), 400, "account 0:77"),
        arguments(order + " ".repeat(1 << 20), 413, "exceeds the limit of 8192 bytes"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("listInvalidOrders")
  void refusesAnInvalidOrder(String body, int expectedStatusCode, String expectedDetail) {
    assertProblem(
        caller.call("PUT", "/v1/payments/invalid", body), expectedStatusCode, expectedDetail);
  }

  static Stream<Arguments> listInvalidFiles() {
    String valid = formatOrder(1, ",\"key\":\"invalid\"");
    return Stream.of(
        arguments(JSON, "[]", 400, "no payments"),
        arguments(JSON, "[" + valid, 400, "invalid JSON"),
        arguments(
            JSON,
            "["
                + valid
                + ","
                + formatOrder(1, ",\"key\":\"b\",\"created_at\":\"0001-01-01T00:00:00Z\"")
                + "]",
            400,
            "before 1970"),
        arguments(JSON, "[" + valid + "," + valid + "]", 400, "index 1: an earlier transfer"),
        arguments(JSON, "[" + valid + "," + formatOrder(1, "") + "]", 400, "key is missing"),
        arguments(
            "text/csv",
            CSV_HEADER + "invalid,0,BANKDEF1,0,1,EUR\nb,0,BANKDEF1,0,1.001,EUR",
            400,
            "row 3"),
        arguments(
            "text/csv",
            CSV_HEADER + "invalid,0,BANKDEF1,0,1,EUR\nb,0,BANKDEF1,0,1,USD",
            400,
            "is in EUR"),
        arguments("text/xml", "<Document>", 400, "namespace"),
        arguments("text/plain", valid, 415, "text/csv"),
        arguments(JSON, "[" + valid + "]" + " ".repeat(20 << 20), 413, "split it"));
  }

  @ParameterizedTest(name = "{3}")
  @MethodSource("listInvalidFiles")
  void refusesAnInvalidFile(
      String contentType, String body, int expectedStatusCode, String expectedDetail) {
    assertProblem(
        caller.call(
            "POST",
            contentType.equals("text/csv") ? "/v1/payments?" + TIME_PARAMETER : "/v1/payments",
            body,
            contentType,
            BEARER),
        expectedStatusCode,
        expectedDetail);
  }

  @ParameterizedTest
  @CsvSource({
    "PUT, /v1/payments/invalid, '', 401, is missing",
    "PUT, /v1/payments/invalid, Bearer test-toke, 401, not in the gateway's --token-file",
    "GET, /v1/events, Basic test-token, 401, is missing",
    "PUT, /v1/payments/invalid?wiat=saved, Bearer test-token, 400, unknown parameter",
    "PUT, /v1/payments/invalid?wait=never, Bearer test-token, 400, expected one of",
    "PUT, /v1/payments/invalid?timeout=-1, Bearer test-token, 400, from 0 to 300",
    "PUT, /v1/payments/, Bearer test-token, 400, the key has 0 bytes",
    "PUT, /v1/payments/%E9, Bearer test-token, 400, not valid UTF-8",
    "PUT, /v1/payments/a/b, Bearer test-token, 404, %2F",
    "DELETE, /v1/payments/invalid, Bearer test-token, 405, PUT",
    "GET, /v1/payments, Bearer test-token, 400, reference is missing",
    "GET, /v1/accounts/1:0, Bearer test-token, 400, not of the gateway's bank",
    "GET, /v1/accounts/0:77, bearer old-token, 404, does not exist"
  })
  void refusesAnInvalidRequest(
      String method,
      String path,
      String authorization,
      int expectedStatusCode,
      String expectedDetail) {
    assertProblem(
        caller.call(method, path, formatOrder(1, ""), JSON, authorization),
        expectedStatusCode,
        expectedDetail);
  }

  @ParameterizedTest
  @CsvSource({
    "--listen 0.0.0.0:0 --token-file @short-token --gateway 0:1, 2, needs TLS",
    "--listen 0.0.0.0:0 --token-file @short-token --gateway 0:1 --tls-certificate @a --tls-key @b, 2, at least 16",
    "--listen 127.0.0.1:0 --token-file @empty-token --gateway 0:1, 2, one token on each line",
    "--listen 127.0.0.1:0 --token-file @short-token --gateway 0:0, 2, admin identity",
    "--listen 127.0.0.1:0 --token-file @short-token --gateway 1:1, 1, token",
    "--listen 127.0.0.1:0 --token-file @short-token --gateway 0:1 --tls-certificate @a --tls-key @b, 2, no such file",
    "--listen 127.0.0.1:0 --token-file @short-token --gateway 0:1 --tls-certificate @short-token --tls-key @short-token, 2, cannot use --tls-certificate"
  })
  void refusesToStart(String options, int expectedExitCode, String expectedMessage)
      throws IOException {
    Files.writeString(directory.resolve("short-token"), "short\n");
    Files.writeString(directory.resolve("empty-token"), "\n");

    banks.assertError(
        expectedExitCode,
        "gateway serve --key @bank0/gateway.key " + options + GENESIS,
        expectedMessage);
  }

  @ParameterizedTest
  @CsvSource({"EC, 256", "RSA, 2048"})
  @SuppressWarnings("deprecation") // SelfSignedCertificate
  void refusesTheTlsKeyOfAnotherCertificate(String algorithm, int bitCount)
      throws IOException, CertificateException {
    Files.writeString(directory.resolve("short-token"), "short\n");
    String options =
        "--listen 127.0.0.1:0 --token-file @short-token --tls-certificate %s --tls-key %s"
            .formatted(
                new SelfSignedCertificate("localhost", "EC", 256).certificate(),
                new SelfSignedCertificate("localhost", algorithm, bitCount).privateKey());

    // The admin identity is refused after the TLS files, so the command ends in either case.
    banks.assertError(
        2,
        "gateway serve --gateway 0:0 --key @bank0/gateway.key " + options + GENESIS,
        "expected the key of the first certificate");
  }

  @Test
  @SuppressWarnings("deprecation") // SelfSignedCertificate
  void acceptsATlsKeyOfP521() throws IOException, CertificateException {
    Files.writeString(directory.resolve("short-token"), "short\n");
    SelfSignedCertificate pair = new SelfSignedCertificate("localhost", "EC", 521);

    banks.assertError(
        2,
        "gateway serve --gateway 0:0 --key @bank0/gateway.key --listen 127.0.0.1:0 --token-file @short-token --tls-certificate %s --tls-key %s"
                .formatted(pair.certificate(), pair.privateKey())
            + GENESIS,
        "admin identity");
  }

  @ParameterizedTest
  @CsvSource({
    "--key @short-token --genesis @genesis.json",
    "--key @bank0/gateway.key --genesis @short-token"
  })
  void exitsWithAUsageErrorForAnInvalidKeyOrGenesis(String options) throws IOException {
    Files.writeString(directory.resolve("short-token"), "short\n");

    banks.assertError(
        2,
        "gateway serve --gateway 0:1 --listen 127.0.0.1:0 --token-file @short-token " + options,
        "short-token");
  }

  @Test
  void decidesARepeatOfAFinalPaymentWithATimeoutOfZero() {
    String path = "/v1/payments/zero-timeout";
    Reply first = caller.call("PUT", path + WAIT, formatOrder(1, ""));
    assertResult(first, 200, "APPLIED");

    TestConsortium.waitUntil(
        () -> caller.call("PUT", path + "?timeout=0", formatOrder(1, "")).equals(first));
    TestConsortium.waitUntil(
        () ->
            caller.call("POST", path + "/cancel?timeout=0", HttpCaller.CANCEL_BODY).equals(first));
    TestConsortium.waitUntil(() -> caller.call("GET", path + "?timeout=0", "").statusCode() == 200);
  }

  @Test
  void waitsForTheFirstReceiptOfEachRowWithATimeoutOfZero() {
    TestConsortium.waitUntil(
        () ->
            caller
                    .call(
                        "POST",
                        "/v1/payments?wait=saved&timeout=0",
                        formatArray(1, UUID.randomUUID().toString()))
                    .statusCode()
                == 200);
  }

  @ParameterizedTest
  @CsvSource({"+", "%2B"})
  void acceptsAPositiveOffsetInTheQuery(String plusSign) {
    String path = "/v1/payments/unsent?created_at=2020-01-07T18:00" + plusSign + "01:00";

    assertResult(caller.call("GET", path, ""), 202, "UNKNOWN");
  }

  @Test
  @Order(AFTER_OTHERS)
  void hasSentNoInvalidRequestAndServesEveryDocumentedOperation() {
    assertResult(
        caller.call("POST", "/v1/payments/invalid/cancel" + WAIT, HttpCaller.CANCEL_BODY),
        200,
        "CANCELLED");
    assertThat(caller.call("GET", "/v1/status", "").getField("gateway")).isEqualTo("0:1");
    List<String> bodies = new ArrayList<>();
    for (String path : List.of("/openapi.json", "/livez", "/readyz", "/metrics")) {
      bodies.add(caller.call("GET", path, "", JSON, "").body());
    }

    assertThat(bodies.getLast()).contains("route=\"/v1/payments/{key}/cancel\",status=\"200\"");
    assertThat(caller.successfulOperations)
        .containsExactlyInAnyOrderElementsOf(HttpCaller.API.findValuesAsString("operationId"));
  }

  /** Three of four replicas save payments and make none final. Then the gateway stops. */
  @Test
  @Order(AFTER_OTHERS + 1)
  void reportsNoOutcomeThatARecoveryCouldChange() throws InterruptedException {
    banks.stopNode("bank3");
    String saved = WAIT + "&wait=saved";
    caller.call("PUT", "/v1/payments/rejected?timeout=0", formatOrder(5_000, ""));

    Reply applied = caller.call("PUT", "/v1/payments/saved" + saved, formatOrder(1, ""));

    assertResult(applied, 200, "APPLIED");
    assertThat(applied.getField("finality")).isEqualTo("SAVED");
    assertResult(
        caller.call("PUT", "/v1/payments/saved?timeout=0", formatOrder(1, "")), 202, "UNKNOWN");
    assertResult(
        caller.call("PUT", "/v1/payments/saved?timeout=0", formatOrder(2, "")), 202, "UNKNOWN");
    TestConsortium.waitUntil(
        () -> {
          Reply reply = caller.call("GET", "/v1/payments/rejected?wait=saved&timeout=1", "");
          assertResult(reply, 202, "UNKNOWN");
          return reply.getField("reason").equals("NOT_FINAL");
        });
    Reply bulk =
        caller.call("POST", "/v1/payments?wait=saved&timeout=0", formatArray(5_000, "rejected"));
    assertThat(bulk.statusCode()).isEqualTo(202);
    assertThat(bulk.parseBody().findValuesAsString("outcome")).containsExactly("UNKNOWN");

    CompletableFuture<Reply> open =
        CompletableFuture.supplyAsync(
            () -> caller.call("PUT", "/v1/payments/open?timeout=300", formatOrder(1, "")));
    TestConsortium.waitUntil(
        () -> caller.call("GET", "/v1/payments/open" + saved, "").statusCode() == 200);
    gateway.process.destroy();
    assertResult(open.join(), 202, "UNKNOWN");
    assertThat(gateway.process.waitFor()).isEqualTo(143);
  }

  private static String formatArray(int amount, String... keys) {
    return Stream.of(keys)
        .map(key -> formatOrder(amount, ",\"key\":\"" + key + "\""))
        .toList()
        .toString();
  }

  private long readBalance() {
    List<JsonNode> accounts = new ArrayList<>();
    TestConsortium.waitUntil(
        () -> {
          accounts.add(caller.call("GET", "/v1/accounts/0:0", "").parseBody());
          return !accounts.getLast().path("stale").asBoolean(true);
        });
    return Long.parseLong(accounts.getLast().get("balance").asString());
  }

  private void assertUnused(String key) {
    assertResult(caller.call("GET", "/v1/payments/" + key, ""), 202, "UNKNOWN");
  }

  private static void assertResult(Reply reply, int expectedStatusCode, String expectedOutcome) {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(expectedStatusCode);
    assertThat(reply.getField("outcome")).isEqualTo(expectedOutcome);
  }

  private static void assertProblem(Reply reply, int expectedStatusCode, String expectedDetail) {
    assertThat(reply.statusCode()).as(reply.body()).isEqualTo(expectedStatusCode);
    assertThat(reply.getField("detail")).contains(expectedDetail);
  }
}

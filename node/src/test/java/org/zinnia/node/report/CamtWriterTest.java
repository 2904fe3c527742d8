package org.zinnia.node.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.StringWriter;
import java.time.Instant;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.xml.sax.SAXException;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

class CamtWriterTest {
  private static final long ACCOUNT = Ids.createAccountId(127, -1);
  private static final Instant TIME = Instant.parse("2027-01-07T00:00:00Z");

  private final StringWriter output = new StringWriter();

  @ParameterizedTest
  @CsvSource({"EUR, 12.34", "JPY, 1234", "KWD, 1.234", "XAU, 1234", "ZZZ, 1234"})
  void writesAStatementWithUnsignedAmountsInTheCurrencysDecimals(
      String currency, String expectedAmount) throws IOException, SAXException {
    UUID uetr = UUID.fromString("eb6305c9-1f7f-49de-aed0-16487c27b42d");
    var writer = new CamtWriter(output, CamtWriter.MessageType.STATEMENT);

    writer.startAccount(
        ACCOUNT, Currency.parseCode(currency), new CamtWriter.Balances(TIME, 0, TIME, -1234));
    writer.writeBooking(
        new CamtWriter.Booking(
            createTransfer(1234, uetr), true, false, TIME, "TRANSFER", false, 0));
    writer.finishAccount();
    writer.finishMessage();

    String xml = output.toString();
    CamtMessages.checkMessage(xml, "camt.053.001.08");
    assertThat(CamtMessages.listValues(xml, "Amt")).endsWith(expectedAmount, expectedAmount);
    assertThat(CamtMessages.listValues(xml, "CdtDbtInd")).containsExactly("CRDT", "DBIT", "DBIT");
    assertThat(CamtMessages.listValues(xml, "UETR")).containsExactly(uetr.toString());
  }

  @ParameterizedTest
  @CsvSource({"0, 127:1048575/9223372036854775807", "-1, 127ffffffffffffffff7fffffffffffffff"})
  void dividesAnAmountOf19Digits(long idHigh, String expectedClearingReference)
      throws IOException, SAXException {
    var writer = new CamtWriter(output, CamtWriter.MessageType.NOTIFICATION);
    EntryContent transfer = createTransfer(Long.MAX_VALUE, new UUID(0, 0));
    var content =
        new EntryContent(
            transfer.gatewayId(), new EntryId(idHigh, Long.MAX_VALUE), transfer.operation());

    writer.startAccount(ACCOUNT, Currency.parseCode("JPY"), null);
    writer.writeBooking(new CamtWriter.Booking(content, true, true, null, "REVERSED", false, 0));
    writer.finishAccount();
    writer.finishMessage();

    String xml = output.toString();
    CamtMessages.checkMessage(xml, "camt.054.001.08");
    assertThat(CamtMessages.listValues(xml, "Amt").stream().mapToLong(Long::parseLong).sum())
        .isEqualTo(Long.MAX_VALUE);
    assertThat(CamtMessages.listValues(xml, "CdtDbtInd")).containsOnly("CRDT");
    assertThat(CamtMessages.listValues(xml, "AcctSvcrRef")).doesNotHaveDuplicates();
    assertThat(CamtMessages.listValues(xml, "ClrSysRef")).containsOnly(expectedClearingReference);
    assertThat(xml).doesNotContain("UETR");
  }

  @Test
  void refusesABalanceOf19Digits() throws IOException {
    var writer = new CamtWriter(output, CamtWriter.MessageType.STATEMENT);
    var balances = new CamtWriter.Balances(TIME, Long.MIN_VALUE, TIME, 0);

    assertThatThrownBy(() -> writer.startAccount(ACCOUNT, Currency.parseCode("EUR"), balances))
        .hasMessageContaining("18 digits");
  }

  private static EntryContent createTransfer(long amount, UUID reference) {
    return new EntryContent(
        Ids.createGatewayId(127, (1 << Ids.GATEWAY_INDEX_BITS) - 1),
        Long.MAX_VALUE,
        new Operation.Transfer(ACCOUNT, 0, amount, reference));
  }
}

package org.zinnia.cli.payment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteSource;
import com.prowidesoftware.swift.model.mx.MxPacs00200110;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

class PaymentReadersTest {
  private static final Path EXAMPLES = Path.of("../examples/payment-files");
  private static final String HEADER = "id,debit_index,credit_bic,credit_index,amount,currency\n";

  @TempDir Path directory;
  private BankDirectory banks;

  @BeforeEach
  void createDirectory() throws IOException {
    var key = PublicKey.fromHex("00".repeat(32));
    banks =
        new BankDirectory(
            Stream.of("TESTZZZ0000", "TESTZZZ0001", "TESTZZZ0002", "TESTZZZ0003", "BANKDEFF")
                .map(bic -> new Member(bic, bic, key, new ReplicaIdentity(key, key, "", "")))
                .toList());
    banks.readSettlementAccounts(EXAMPLES.resolve("settlement-accounts.csv"), null);
  }

  @ParameterizedTest
  @CsvSource({
    "0.29, USD, 29",
    "4.35, eur, 435",
    "12.5, EUR, 1250",
    "7, JPY, 7",
    "1.005, KWD, 1005",
    "92233720368547758.07, USD, 9223372036854775807"
  })
  void convertsAnAmountExactly(String amount, String currency, long expected) throws IOException {
    assertThat(readCsv(HEADER + "a,1,BANKDEFFXXX,2," + amount + "," + currency, false))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:1 4:2 " + expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-07T18:00+01:00",
        "2027-01-07T18:00:00+0100",
        "2027-01-07T22:30:00+0530",
        "2027-01-07 18:00:00.000+01",
        "2027-01-07T17:00Z"
      })
  void readsADeadlineInEachOffsetFormat(String text) throws IOException {
    assertThat(readDeadline(text)).isEqualTo(Instant.parse("2027-01-07T17:00:00Z").toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2027-01-07 18:00", "2027-01-07", "2027-02-30T18:00Z", "2027-01-07T18:00+130"})
  void refusesAnAmbiguousOrInvalidDeadline(String text) {
    assertThatThrownBy(() -> readDeadline(text))
        .hasMessageContaining("row 2: not_after \"" + text + "\" is not a time with an offset");
  }

  @ParameterizedTest
  @CsvSource({
    "M\u00fcller, ISO-8859-1, ISO-8859-1",
    "M\u00fcller, UTF-16, UTF-16",
    "M&#252;ller, US-ASCII, US-ASCII",
    "M\u00fcller, utf-8, UTF-8",
    "V\u00dd\u0160KA, windows-1250, windows-1250",
    "zvl\u00e1\u0161\u0165, ISO-8859-2, ISO-8859-2",
    "\u0141\u00f3d\u017a, UTF-16, UTF-16",
    "Wi\u0105zka, ISO-8859-2, ISO-8859-2",
    "\u0421\u0447\u0451\u0442, windows-1251, windows-1251"
  })
  void derivesOneKeyFromEachCorrectlyDeclaredEncoding(String id, String declared, String actual)
      throws IOException {
    assertThat(readEncodedMessage("", id, declared, actual))
        .isEqualTo(readEncodedMessage("", id, "UTF-8", "UTF-8"));
  }

  @ParameterizedTest
  @CsvSource({
    "false, M\u00fcller, UTF-8, UTF-8",
    "false, M\u00fcller, ISO-8859-1, UTF-8",
    "true, M\u00fcller, ISO-8859-1, UTF-8",
    "false, M\u00fcller, windows-1252, UTF-8",
    "false, M\u00c3\u00bcller, UTF-8, UTF-8",
    "false, Mu\u0308ller, UTF-8, UTF-8",
    "false, M\ufffdller, UTF-8, UTF-8",
    "false, M\u00fcller, UTF-8, US-ASCII",
    "false, \u010ceska, ISO-8859-1, ISO-8859-2",
    "false, Wi\u0105zka, ISO-8859-2, ISO-8859-2",
    "false, \u043c\u0438\u0440, windows-1251, UTF-8",
    "false, \u043c\u0438\u0440, windows-1251, windows-1251",
    "false, 5 \u20ac, ISO-8859-1, ISO-8859-15"
  })
  void refusesAnUnusedKeyThatDependsOnItsEncoding(
      boolean hasByteOrderMark, String id, String declared, String actual) throws IOException {
    assertRefusal(readEncodedMessage(hasByteOrderMark ? "\ufeff" : "", id, declared, actual));
  }

  @ParameterizedTest
  @CsvSource({
    "pacs.008.xml, InstrId, true, true",
    "pacs.008.xml, EndToEndId, true, true",
    "pacs.008.xml, EndToEndId, false, true",
    "pacs.008.xml, MsgId, true, false",
    "pacs.008.xml, MsgId, false, true",
    "pacs.004.xml, RtrId, true, true",
    "pacs.004.xml, RtrId, false, true",
    "pacs.004.xml, OrgnlEndToEndId, true, true",
    "pacs.004.xml, OrgnlEndToEndId, false, false"
  })
  void refusesOnlyTheIdentifiersOfTheKeyThatNoOriginalConfirms(
      String example, String element, boolean hasUetr, boolean isRefused) throws IOException {
    String message = readExample(example);
    if (!hasUetr) {
      message = message.replaceAll("<(Orgnl)?UETR>.*UETR>", "");
    }
    assertThat(message).contains("<" + element + ">");
    readMessage(message).forEach(EncodingDependentId::checkUnusedKey);

    List<Payment> payments =
        readMessage(message.replace("<" + element + ">", "<" + element + ">\u00fc"));

    if (isRefused) {
      assertRefusal(payments);
    } else {
      assertThatNoException()
          .isThrownBy(() -> payments.forEach(EncodingDependentId::checkUnusedKey));
    }
  }

  private static void assertRefusal(List<Payment> payments) {
    assertThatThrownBy(() -> EncodingDependentId.checkUnusedKey(payments.getFirst()))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContainingAll("wrongly decoded copy", payments.getFirst().idempotencyKey());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"M\u00fcller", "Bucure\u0219ti", "INV \u21165", "\u0411-17", "\u53d1\u7968"})
  void refusesAnIdentifierThatWasMisreadInAnyCodePage(String original) throws IOException {
    List<Charset> codePages =
        Charset.availableCharsets().values().stream()
            .filter(
                charset ->
                    charset
                        .name()
                        .matches(
                            "(x-)?(windows|IBM(437|8[56].)|Mac|ISO-8859|GB|Big5|EUC|Shift|KOI).*"))
            .filter(charset -> new String(new byte[] {'M', '1'}, charset).equals("M1"))
            .toList();
    assertThat(codePages).contains(Charset.forName("windows-1256"), Charset.forName("GBK"));

    for (Charset codePage : codePages) {
      String id = new String(original.getBytes(StandardCharsets.UTF_8), codePage);
      if (id.chars().anyMatch(Character::isISOControl)) {
        assertThatThrownBy(() -> readEncodedMessage("", id, "UTF-8", "UTF-8"))
            .isInstanceOf(InvalidDataException.class);
        continue;
      }
      assertRefusal(readEncodedMessage("", id, "UTF-8", "UTF-8"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2025-03-03T00:30:00+01:00, 2025-03-02T23:30:00Z, 2025-03-02T23:30:00Z",
    "2025-03-03T09:30:00, 2025-03-02T19:30:00Z, 2025-03-03T21:30:00Z",
    "2025-02-28T17:00:00Z, 2025-03-02T10:00:00Z, 2025-03-03T12:00:00Z",
    "2025-03-02T22:00:00Z, 2025-03-02T22:00:00Z, 2025-03-03T12:00:00Z"
  })
  void datesAMessageByWhenItCouldFirstBeSent(String text, Instant earliest, Instant latest)
      throws IOException {
    byte[] message =
        readExample("pacs.008.xml")
            .replace("2025-03-03T09:30:00Z", text)
            .getBytes(StandardCharsets.UTF_8);

    MessageTime time =
        new PacsReader(banks).readMessage("file", ByteSource.wrap(message)).creationTime();

    assertThat(time.selectTime(null)).isEqualTo(earliest);
    assertThat(time.selectTime(Instant.now())).isEqualTo(latest);
    assertThat(time.selectTime(Instant.EPOCH)).isEqualTo(Instant.EPOCH);
  }

  @Test
  void takesTheBanksOfAReturnFromTheInstitutionsOfItsOriginal() throws IOException {
    String message = readExample("pacs.004.xml");

    assertThat(
            readMessage(
                message.replaceAll("<(Dbtr|Cdtr)Agt>(.*)</....Agt>", "<$1><Agt>$2</Agt></$1>")))
        .isEqualTo(readMessage(message));
  }

  @Test
  void ignoresTheCopyMarkOfARelatedHeader() throws IOException {
    String message = readExample("pacs.009.xml");
    String envelope =
        message.replace(
                "<Document",
                "<E><AppHdr><Rltd><Fr><OrgId/></Fr><CpyDplct>COPY</CpyDplct></Rltd></AppHdr><Document")
            + "</E>";

    assertThat(readMessage(envelope)).isEqualTo(readMessage(message));
    assertThatThrownBy(
            () -> readMessage(envelope.replace("</Rltd>", "</Rltd><CpyDplct>COPY</CpyDplct>")))
        .hasMessageContaining("copy for information");
  }

  private List<Payment> readEncodedMessage(String prefix, String id, String declared, String actual)
      throws IOException {
    String text =
        prefix + readExample("pacs.009.xml").replace("UTF-8", declared).replace("NOTPROVIDED", id);
    return new PacsReader(banks)
        .readMessage("file", ByteSource.wrap(text.getBytes(Charset.forName(actual))))
        .payments();
  }

  private long readDeadline(String text) throws IOException {
    return readCsv("not_after," + HEADER + text + ",a,1,BANKDEFF,2,1,EUR", false)
        .getFirst()
        .transfer()
        .notAfterMillis();
  }

  @Test
  void readsASpreadsheetExportAsTheSamePayments() throws IOException {
    String export =
        "\ufeffAmount;ID;Debit Index;Credit BIC;Credit Index;Currency;\r\n;;;;;;\r\n\"12,50\"; a ;1;bankdeff;2;EUR;\r\n";

    assertThat(readCsv(export, true)).isEqualTo(readCsv(HEADER + "a,1,BANKDEFF,2,12.5,EUR", false));
    assertThatThrownBy(() -> readCsv(export.replace("12,50", "1.25"), true))
        .hasMessageContaining("row 3: amount is \"1.25\"");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          b,1,BANKDEFF,2,1.000,EUR                | EUR has 2 decimals
          b,1,BANKDEFF,2,1.5,JPY                  | JPY has 0 decimals
          b,1,BANKDEFF,2,"1,50",EUR               | --decimal-comma
          b,1,BANKDEFF,2,1,50,EUR                 | 7 cells
          b,1,BANKDEFF,2,1.2E+11,EUR              | exponent
          b,1,BANKDEFF,2,-1,EUR                   | positive
          b,1,BANKDEFF,2,0.00,EUR                 | not positive
          b,1,BANKDEFF,2,92233720368547758.08,EUR | exceeds 92233720368547758.07
          b,1,BANKDEFF,2,1,XAU                    | no minor unit
          b,1,BANKDEFF,2,1,EUO                    | ISO 4217
          b,1,NONEDEFF,2,1,EUR                    | no member
          b,1,BANKDEFF,4294967296,1,EUR           | credit_index
          a,1,BANKDEFF,2,1,EUR                    | also has the id "a"
          ,1,BANKDEFF,2,1,EUR                     | id is empty
          1.23457E+11,1,BANKDEFF,2,1,EUR          | spreadsheet has rounded
          Müller,1,BANKDEFF,2,1,EUR               | ASCII
          """)
  void refusesAnInvalidRow(String row, String expectedMessage) {
    assertThatThrownBy(() -> readCsv(HEADER + "a,1,BANKDEFF,2,1,EUR\n" + row, false))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContainingAll("row 3", expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"08", "09", "10", "11", "12"})
  void mapsAgentsToAccounts(String version) throws IOException {
    assertThat(readMessage(readExample("pacs.008.xml").replace("001.08", "001." + version)))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:0 1:0 125050", "0:0 2:7 1999");
    assertThat(readMessage(readExample("pacs.009.xml").replace("001.08", "001." + version)))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:1 3:2 50000");
  }

  @ParameterizedTest
  @CsvSource({"InstdAgt, </GrpHdr>", "InstdAgt, <Dbtr>", "IntrmyAgt1, <Dbtr>"})
  void creditsTheNextAgentOfTheChain(String agent, String position) throws IOException {
    String element =
        "<%1$s><FinInstnId><BICFI>TESTZZZ0002</BICFI></FinInstnId></%1$s>".formatted(agent);

    assertThat(readMessage(readExample("pacs.008.xml").replace(position, element + position)))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:0 2:0 125050", "0:0 2:7 1999");
  }

  @Test
  void readsAnotherSpellingOfAMessageAsTheSamePayments() throws IOException {
    String original = readExample("pacs.008.xml");
    String document =
        original
            .substring(original.indexOf("<Document"))
            .replaceAll(">\\s+<", "><")
            .replaceAll("<(/?)", "<$1p:")
            .replace("xmlns", "xmlns:p")
            .replace("19.99", " 1<!-- -->9<![CDATA[.]]>99000\n");

    assertThat(readMessage("<Envelope><AppHdr/>" + document + "</Envelope>"))
        .isEqualTo(readMessage(original));
    assertThatThrownBy(() -> readMessage("<Envelope>" + document + document + "</Envelope>"))
        .hasMessageContaining("only one Document");
  }

  @Test
  void keepsTheOrderOfPaymentsAndErrorsInALongMessage() throws IOException {
    List<String> ids = IntStream.rangeClosed(1, 3_000).mapToObj(number -> "ID" + number).toList();
    String transaction =
        """
        <CdtTrfTxInf><PmtId><EndToEndId>%s</EndToEndId></PmtId>\
        <IntrBkSttlmAmt Ccy="USD">1</IntrBkSttlmAmt>\
        <DbtrAgt><FinInstnId><BICFI>TESTZZZ0000</BICFI></FinInstnId></DbtrAgt>\
        <CdtrAgt><FinInstnId><BICFI>TESTZZZ0002</BICFI></FinInstnId></CdtrAgt></CdtTrfTxInf>
        """;
    String message =
        """
        <FIToFICstmrCdtTrf xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08"><GrpHdr>\
        <MsgId>1</MsgId><CreDtTm>2025-01-01T00:00:00Z</CreDtTm><NbOfTxs>3000</NbOfTxs>\
        <SttlmInf><SttlmMtd>CLRG</SttlmMtd></SttlmInf></GrpHdr>
        %s</FIToFICstmrCdtTrf>
        """
            .formatted(ids.stream().map(transaction::formatted).collect(Collectors.joining()));
    String malformed = message.replace(">ID2900<", "><<");

    assertThat(readMessage(message)).map(Payment::id).isEqualTo(ids);
    assertThatThrownBy(() -> readMessage(malformed)).hasMessageContaining("line 2901: invalid XML");
    assertThatThrownBy(() -> readMessage(malformed.replace(">ID2899<", ">ID7<")))
        .hasMessageContaining("line 2900: transaction 2899: an earlier transfer");
    assertThatThrownBy(() -> readMessage(malformed.replaceAll(">ID(5|2[0-9])00<", "><")))
        .hasMessageContaining("line 501: transaction 500: PmtId/EndToEndId is missing");
    assertThatThrownBy(() -> readMessage(message.replace("ID9<", "<A/>".repeat(50_000) + "<")))
        .hasMessageContaining("line 10: CdtTrfTxInf has more than 100000 tags");
  }

  @Test
  void identifiesATransactionAcrossMessagesOnlyByTxIdOrUetr() throws IOException {
    String customer = readExample("pacs.008.xml");
    String treasury = readExample("pacs.009.xml");

    assertThat(readMessage(customer.replace("CUSTOMER-0001", "OTHER")))
        .isEqualTo(readMessage(customer));
    assertThat(readMessage(treasury.replace("TREASURY-0001", "OTHER")).getFirst().idempotencyKey())
        .isNotEqualTo(readMessage(treasury).getFirst().idempotencyKey());
    // Existing journals hold keys of this derivation.
    assertThat(readMessage(treasury).getFirst().idempotencyKey())
        .isEqualTo("pacs.009:fb21f61eaba70b3f90e89f86d3c880fe4d3fcb6face13141c08b51283cccb49f");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          19.99                | 19.991                 | more than 2 decimals
          19.99                | 1999E-2                | expected a decimal
          19.99                | 19,99                  | line 30: expected a decimal
          19.99                | 20                     | TtlIntrBkSttlmAmt is 1270.49, but
          "USD">19             | "EUR">19               | no account of TESTZZZ0000 in EUR
          <NbOfTxs>2           | <NbOfTxs>3             | NbOfTxs is 3, but
          </NbOfTxs>           | </NbOfTxs><CtrlSum>1</CtrlSum> | CtrlSum is 1, but
          <ChrgBr>             | <IntrBkSttlmAmt Ccy="USD">1</IntrBkSttlmAmt><ChrgBr> | occurs twice
          <CdtrAgtAcct>        | <CdtrAgtAcct/><CdtrAgtAcct> | CdtrAgtAcct occurs twice
          CdtrAgtAcct          | CdtrAgtAcc             | unexpected element ("CdtrAgtAcc")
          <CdtrAgtAcct>        | <CdtrAgtAcct xmlns="x">| unexpected element
          2:7                  | 3:7                    | not an account of the settling agent
          2:7                  | 2: 7                   | not of the form bank:index
          Tm>2025              | Tm>2999                | over a minute after
          3f2b8c1e-5d47-4a09-b6e3-71c0a9d2f458 | 00000000-0000-0000-0000-000000000000 | nil UUID
          3f2b8c1e-5d47-4a09-b6e3-71c0a9d2f458 | 3f2b8c1e5d474a09b6e371c0a9d2f458 | not a UUID
          Dt>2025              | Dt>2999                | in the future
          f458<                | f45<                   | not a UUID
          pacs.008.001.08      | pacs.008.001.02        | too old
          pacs.008.001.08      | pacs.008.001.99        | newer
          pacs.008             | pacs.003               | expected that of pacs.008
          pacs.008             | pacs.004               | is not that of pacs.004
          CLRG                 | COVE                   | only announces
          CLRG                 | INGA                   | on their own accounts
          CLRG                 | INDA                   | on their own accounts
          CLRG                 | clrg                   | not an ISO 20022 settlement method
          INVOICE-17           | A&#13;B                | control character
          UTF-8                | utf-16                 | encoding that its first line declares
          <Document            | <AppHdr/><Document     | second root element
          <Document            | <E><AppHdr><CpyDplct>COPY</CpyDplct></AppHdr><Document | copy for information
          <Dbtr>               | <InstdAgt><FinInstnId><BICFI>NONEDEFF</BICFI></FinInstnId></InstdAgt><Dbtr> | no member
          <BICFI>TESTZZZ0001</BICFI> | <ClrSysMmbId><MmbId>7</MmbId></ClrSysMmbId> | column member_id
          </Document>          | <!--                   | invalid XML
          """)
  void refusesAnInvalidMessage(String original, String replacement, String expectedMessage) {
    assertThatThrownBy(
            () -> readMessage(readExample("pacs.008.xml").replace(original, replacement)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"[<!ENTITY id SYSTEM '%s'>]", "SYSTEM '%s'", "[<!ENTITY id 'text'>]"})
  void refusesEntities(String declaration) throws IOException {
    Path entity = Files.writeString(directory.resolve("entity"), "secret");
    String message =
        readExample("pacs.009.xml")
            .replace(
                "<Document",
                "<!DOCTYPE Document " + declaration.formatted(entity.toUri()) + "><Document")
            .replace("NOTPROVIDED", "&id;");

    assertThatThrownBy(() -> readMessage(message)).hasMessageEndingWith("a DOCTYPE is not allowed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          </GrpHdr> | <InstdAgt><FinInstnId><BICFI>CLEADEFF</BICFI></FinInstnId></InstdAgt></GrpHdr>
          <Dbtr>    | <InstgAgt><FinInstnId><ClrSysMmbId><MmbId>1</MmbId></ClrSysMmbId></FinInstnId></InstgAgt><Dbtr>
          </Cdtr>   | </Cdtr><CdtrAcct><Id><Othr><Id>CUSTOMER:4711</Id></Othr></Id></CdtrAcct>
          """)
  void ignoresIdentifiersThatAreNotOfTheLedger(String original, String replacement)
      throws IOException {
    String message = readExample("pacs.008.xml");

    assertThat(message).contains(original);
    assertThat(readMessage(message.replace(original, replacement))).isEqualTo(readMessage(message));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<BICFI>BANKDEFF123</BICFI>",
        "<ClrSysMmbId><MmbId>000000004</MmbId></ClrSysMmbId>"
      })
  void findsABankByItsBranchOrMemberId(String identifier) throws IOException {
    banks.readSettlementAccounts(
        Files.writeString(
            directory.resolve("accounts.csv"),
            "bic,currency,index,member_id\nBANKDEFF,USD,9,000000004"),
        null);

    assertThat(
            readMessage(
                readExample("pacs.008.xml").replace("<BICFI>TESTZZZ0001</BICFI>", identifier)))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:0 4:9 125050", "0:0 2:7 1999");
  }

  @ParameterizedTest
  @CsvSource({
    "<Cd>GBDSC</Cd>, 4:9",
    "<Cd>AUBSB</Cd>, 1:5",
    "<Prtry>GBDSC</Prtry>, 4:9",
    "<Cd>ATBLZ</Cd>, ",
    ", "
  })
  void findsAMemberIdOnlyInItsClearingSystem(
      @Nullable String system, @Nullable String expectedAccount) throws IOException {
    banks.readSettlementAccounts(
        Files.writeString(
            directory.resolve("accounts.csv"),
            """
            bic;currency;index;clearing_system;member_id
            BANKDEFF;EUR;9;GBDSC;123456
            TESTZZZ0001;EUR;5;AUBSB;123456
            """),
        null);
    String message =
        readExample("pacs.009.xml")
            .replace("USD", "EUR")
            .replaceFirst("<CdtrAcct>.*", "")
            .replace(
                "<BICFI>TESTZZZ0003</BICFI>",
                "<ClrSysMmbId>%s<MmbId>123456</MmbId></ClrSysMmbId>"
                    .formatted(system == null ? "" : "<ClrSysId>" + system + "</ClrSysId>"));

    if (expectedAccount == null) {
      assertThatThrownBy(() -> readMessage(message)).hasMessageContaining("clearing_system");
    } else {
      assertThat(readMessage(message))
          .extracting(PaymentReadersTest::describeTransfer)
          .containsExactly("0:1 " + expectedAccount + " 50000");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "urn:iso:std:iso:20022:tech:xsd:sct:pacs.008.001.08",
        "urn:swift:xsd:pacs.008.001.08",
        "http://clearing.example/de/pacs.008.001.08.ch.02"
      })
  void readsTheNamespaceOfAClearingHouse(String namespace) throws IOException {
    String message = readExample("pacs.008.xml");

    assertThat(
            readMessage(
                message.replace("urn:iso:std:iso:20022:tech:xsd:pacs.008.001.08", namespace)))
        .isEqualTo(readMessage(message));
  }

  @ParameterizedTest
  @ValueSource(strings = {";", "\t", ",\t", "; "})
  void takesTheDelimiterFromTheHeader(String delimiter) throws IOException {
    String rows = "\"a;b\",1,BANKDEFF,2,12.5,EUR";

    assertThat(readCsv("\t\n" + (HEADER + rows).replace(",", delimiter), false))
        .isEqualTo(readCsv(HEADER + rows, false));
    assertThat(readCsv(("sep=,\n" + HEADER + rows).replace(",", delimiter), false)).hasSize(1);
  }

  @Test
  void readsAReferenceWithoutHyphens() throws IOException {
    String text = "reference," + HEADER + "%s,a,1,BANKDEFF,2,1,EUR";

    assertThat(readCsv(text.formatted("EB6305C91F7F49DEAED016487C27B42D"), false))
        .isEqualTo(readCsv(text.formatted("eb6305c9-1f7f-49de-aed0-16487c27b42d"), false));
    assertThatThrownBy(() -> readCsv(text.formatted("eb6305c91f7f49deaed016487c27b42"), false))
        .hasMessageContaining("not a UUID");
  }

  @ParameterizedTest
  @ValueSource(strings = {"09", "10", "11", "12", "13", "14"})
  void returnsMoneyToTheOriginalDebtorAgent(String version) throws IOException {
    assertThat(readMessage(readExample("pacs.004.xml").replace("004.001.09", "004.001." + version)))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:0 1:0 7525");
  }

  @Test
  void prefersTheReturnChainToTheOriginalRoles() throws IOException {
    String chain =
        """
        <RtrChain><Dbtr><Agt><FinInstnId><BICFI>TESTZZZ0000</BICFI></FinInstnId></Agt></Dbtr>
        <Cdtr><Agt><FinInstnId><BICFI>TESTZZZ0003</BICFI></FinInstnId></Agt></Cdtr>
        <CdtrAcct><Id><Othr><Id>3:2</Id></Othr></Id></CdtrAcct></RtrChain><RtrRsnInf>
        """;
    String text = readExample("pacs.004.xml").replace("004.001.09", "004.001.10");

    assertThat(readMessage(text.replace("<RtrRsnInf>", chain)))
        .extracting(PaymentReadersTest::describeTransfer)
        .containsExactly("0:0 3:2 7525");
  }

  @Test
  void givesEveryReturnOfOnePaymentOneReference() throws IOException {
    String text = readExample("pacs.004.xml");
    Payment first = readMessage(text).getFirst();
    Payment resent = readMessage(text.replace("RETURNS-0001", "RETURNS-0002")).getFirst();
    Payment second = readMessage(text.replace("RETURN-1", "RETURN-2")).getFirst();

    assertThat(resent.idempotencyKey()).isEqualTo(first.idempotencyKey());
    assertThat(second.idempotencyKey()).isNotEqualTo(first.idempotencyKey());
    assertThat(second.transfer().reference())
        .isEqualTo(first.transfer().reference())
        .hasToString("769b7f15-7b2f-3a8e-8805-e8748b3a3b3f");
  }

  @ParameterizedTest
  @ValueSource(strings = {"NOTPROVIDED", "Not provided", "NONREF", "n/a"})
  void refusesAPlaceholderThatWouldRemoveTheMessageIdFromTheKey(String placeholder)
      throws IOException {
    String transfer =
        readExample("pacs.009.xml").replace("</PmtId>", "<TxId>" + placeholder + "</TxId></PmtId>");
    String uetr = "<UETR>3f2b8c1e-5d47-4a96-b0c3-7e19d6a4f825</UETR></PmtId>";

    assertThatThrownBy(() -> readMessage(transfer))
        .hasMessageContaining("TxId is \"" + placeholder + "\"");
    assertThat(readMessage(transfer.replace("</PmtId>", uetr))).hasSize(1);
    for (String identifier : List.of("RETURN-1", "TRANSACTION-9")) {
      String returned = readExample("pacs.004.xml").replace(identifier, placeholder);
      assertThat(readMessage(returned)).hasSize(1);
      assertThatThrownBy(() -> readMessage(returned.replaceFirst("<OrgnlUETR>.*", "")))
          .hasMessageContaining("Id is \"" + placeholder + "\"");
    }
  }

  @Test
  void readsACreationTimeWithoutAnOffsetAsTheEarliestInstant() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("file.xml"), readExample("pacs.008.xml").replace(":00Z", ":00"));

    assertThat(new PacsReader(banks).readMessage(file).creationTime().selectTime(null))
        .isEqualTo(Instant.parse("2025-03-02T19:30:00Z"));
  }

  /** Version 0.3.0 printed these keys, and an import finds them only under the same hashes. */
  @Test
  void keepsTheKeysOfReleasedVersions() throws IOException {
    String returned = readExample("pacs.004.xml");
    String unnamed = returned.replaceFirst("<RtrId>.*", "");
    List<Payment> payments = new ArrayList<>(readMessage(readExample("pacs.008.xml")));
    for (String message : List.of(returned, returned.replaceFirst("<OrgnlUETR>.*", ""), unnamed)) {
      payments.addAll(readMessage(message));
    }

    assertThat(payments)
        .extracting(Payment::idempotencyKey)
        .containsExactly(
            "pacs.008:bfc05d37fdc1870ecdc9c8000f93bdd8f8302a74a6d6ff4c1a96c66aacc3173e",
            "pacs.008:c8cf47a8f9b6ace8d64be989477a9f11c429665a9239cd20c02488fe7ddc7938",
            "pacs.004:4cf1cad1735d6e5f4ca4d4b6cc979d00f77e38274d836ccc6cd579cca4605aaa",
            "pacs.004:f15d21a3e292abe57e1fb3d4c17135c264d639d589fd06096a91fb83439c0234",
            "pacs.004:eff75ea61a1b3ad6e42ebfac1d7fa1ba01eb216097c27e1912c83e7dd29177c6");
  }

  @Test
  void matchesAMissingReferenceWithTheOneThatAnOldGatewayDerived() throws IOException {
    String text = "reference," + HEADER + "%s,a,1,BANKDEFF,2,1,EUR";
    Payment stated = readCsv(text.formatted(new UUID(1, 1)), false).getFirst();
    List<Payment> unstated =
        List.of(
            readCsv(text.formatted(""), false).getFirst(),
            readMessage(readExample("pacs.009.xml")).getFirst(),
            readMessage(readExample("pacs.004.xml").replaceFirst("<OrgnlUETR>.*", "")).getFirst());

    assertThat(stated.conflictsWith(createLegacyContent(stated, 0))).isTrue();
    assertThat(unstated)
        .noneMatch(payment -> payment.conflictsWith(createLegacyContent(payment, 0)))
        .allMatch(payment -> payment.conflictsWith(createLegacyContent(payment, 1)));
  }

  private static EntryContent createLegacyContent(Payment payment, long extraAmount) {
    Operation.Transfer transfer = payment.transfer();
    byte[] name = ("7:" + payment.idempotencyKey()).getBytes(StandardCharsets.UTF_8);
    return new EntryContent(
        7,
        0,
        new Operation.Transfer(
            transfer.debitAccount(),
            transfer.creditAccount(),
            transfer.amount() + extraAmount,
            UUID.nameUUIDFromBytes(name)));
  }

  @Test
  void refusesAReturnWhoseTotalIsOfTheOriginalAmounts() throws IOException {
    String text = readExample("pacs.004.xml").replaceFirst("75.25", "80.00");

    assertThatThrownBy(() -> readMessage(text))
        .hasMessageContaining("TtlRtrdIntrBkSttlmAmt is 80.00, but the transactions give 75.25");
  }

  @Test
  void readsABulkFileWithoutADocumentElement() throws IOException {
    String message = readExample("pacs.008.xml");
    String bulk =
        message
            .replace("<Document", "<b:Bulk xmlns:b='urn:bulk'")
            .replace("</Document", "</b:Bulk")
            .replace("FIToFICstmrCdtTrf", "b:FIToFICstmrCdtTrf");

    assertThat(readMessage(bulk)).isEqualTo(readMessage(message));
  }

  @Test
  void namesTheCauseIfAMessageIsReadAsCsv() {
    assertThatThrownBy(() -> readCsv(readExample("pacs.008.xml"), false))
        .hasMessageContaining("must end in .xml");
  }

  @Test
  void reportsAnyAcceptedIdentifierWithinTheSchema() throws IOException {
    String text =
        readExample("pacs.008.xml")
            .replace("INVOICE-17", "𠮷田&amp;1")
            .replaceFirst("(<UETR>.{14})4", "$11");
    List<Payment> payments = readMessage(text);
    var report = new StringWriter();
    StatusReport.writeResults(
        report,
        new PacsMessage(
            "pacs.008.001.08",
            "M",
            new MessageTime(Instant.EPOCH, Instant.EPOCH, LocalDate.MIN),
            payments),
        payments.stream().map(PaymentResult::createUnknown).toList());

    var statuses = MxPacs00200110.parse(report.toString()).getFIToFIPmtStsRpt().getTxInfAndSts();
    assertThat(statuses.getFirst().getOrgnlEndToEndId()).isEqualTo("𠮷田&1");
    assertThat(payments.getFirst().transfer().reference().version()).isEqualTo(1);
    assertThat(statuses.getFirst().getOrgnlUETR()).isNull();
  }

  private static String describeTransfer(Payment payment) {
    Operation.Transfer transfer = payment.transfer();
    return "%s %s %d"
        .formatted(
            Ids.formatAccountId(transfer.debitAccount()),
            Ids.formatAccountId(transfer.creditAccount()),
            transfer.amount());
  }

  private static String readExample(String name) throws IOException {
    return Files.readString(EXAMPLES.resolve(name));
  }

  private List<Payment> readCsv(String text, boolean hasDecimalComma) throws IOException {
    return new CsvPaymentReader(banks, 0, null, hasDecimalComma)
        .readPayments(Files.writeString(directory.resolve("file.csv"), text));
  }

  private List<Payment> readMessage(String text) throws IOException {
    return new PacsReader(banks)
        .readMessage(Files.writeString(directory.resolve("file.xml"), text))
        .payments();
  }
}

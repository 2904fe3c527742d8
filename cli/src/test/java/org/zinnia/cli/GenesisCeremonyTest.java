package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.formatEach;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.GenesisDocument;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;

class GenesisCeremonyTest {
  private static final String HEADER = "bic,index,currency,balance_minor_units";
  private static final String CREATE =
      "genesis create --name test --accounts @accounts.csv --output @genesis.json"
          + formatEach("@bank%d/member.json", 0, 1, 2, 3);
  private static final String SIGN = " --member @bank0/member.json --admin-key @bank0/admin.key";

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void createDraft() throws IOException {
    banks = new TestConsortium(directory);
    banks.createDraft();
  }

  @AfterEach
  void releasePorts() throws IOException {
    banks.close();
  }

  /** An eighth of the most rows, with an eighth of the 1 GB that the documentation asks for. */
  @Test
  void createsAndSignsALargeGenesisInASmallHeap() throws IOException, InterruptedException {
    Files.write(
        directory.resolve("accounts.csv"),
        Stream.concat(
                Stream.of(HEADER),
                IntStream.range(0, 100_000)
                    .mapToObj(index -> TestConsortium.getBic(0) + "," + index + ",EUR," + index))
            .toList());

    for (String command : List.of(CREATE, "genesis sign @genesis.json" + SIGN)) {
      CommandRun run = CommandRun.executeInProcess(directory, 128, command);

      assertThat(run.exitCode()).as(run.errorOutput()).isZero();
      assertThat(run.output()).contains("accounts: 100000,");
    }
  }

  @Test
  void initializesNoNodeUntilEveryBankHasApproved() {
    String init =
        "node init --dir @bank0 --genesis @draft.json --member @bank0/member.json --replica-key @bank0/replica.key --transport-key @bank0/transport.key";
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      assertThat(banks.runJson(1, "genesis verify @draft.json").at("/missing_approvals/0").asInt())
          .isEqualTo(bank);
      banks.assertError(1, init, "lacks the approvals");
      banks.runJson(
          0,
          "genesis sign @draft.json"
              + formatEach("--member @bank%d/member.json --admin-key @bank%d/admin.key", bank));
    }

    assertThat(banks.runJson(0, "genesis verify @draft.json").get("description").toString())
        .contains("total balance 8000 minor units of EUR (80.00 EUR)");
    banks.runJson(0, init);
  }

  @Test
  void refusesAGenesisInWhichTheCoordinatorReplacedAKey() throws IOException {
    Genesis draft = Documents.readGenesis(directory.resolve("draft.json"));
    List<Member> members = new ArrayList<>(draft.members());
    Member member = members.getFirst();
    ReplicaIdentity replica = member.replica();
    var forged =
        new ReplicaIdentity(
            SoftwareSigningKey.generate().getPublicKey(),
            replica.transportKey(),
            replica.peerAddress(),
            replica.gatewayAddress());
    members.set(0, new Member(member.name(), member.bic(), member.adminKey(), forged));
    Documents.writeGenesis(
        directory.resolve("forged.json"),
        new Genesis(draft.name(), members, draft.gateways(), draft.accounts()));

    banks.assertError(1, "genesis sign @forged.json" + SIGN, "differ from");
    banks.assertError(
        1, "genesis merge @draft.json @forged.json --output @merged.json", "another genesis");
  }

  @Test
  void refusesAGenesisThatOnlyTheCoordinatorsKeysApproved() throws IOException {
    Genesis draft = Documents.readGenesis(directory.resolve("draft.json"));
    List<SoftwareSigningKey> keys = new ArrayList<>();
    List<Member> members = new ArrayList<>();
    for (Member member : draft.members()) {
      keys.add(SoftwareSigningKey.generate());
      members.add(
          new Member(member.name(), member.bic(), keys.getLast().getPublicKey(), member.replica()));
    }
    var substitute =
        GenesisDocument.of(new Genesis(draft.name(), members, draft.gateways(), draft.accounts()));
    for (SoftwareSigningKey key : keys) {
      substitute = substitute.addApproval(key);
    }
    Documents.write(directory.resolve("substitute.json"), substitute);
    String init =
        "node init --dir @bank0 --genesis @substitute.json --replica-key @bank0/replica.key --transport-key @bank0/transport.key";

    for (String command : List.of(init, "genesis verify @substitute.json")) {
      banks.assertError(
          1, command + " --member @bank0/member.json", "not the genesis that BANKDEF0 signed");
    }
    banks.assertError(2, init, "--member");
    assertThat(directory.resolve("bank0/node.toml")).doesNotExist();

    banks.approveDraft();
    banks.runJson(0, "genesis verify @genesis.json --member @bank0/member.json");
    banks.initializeNode("bank0", "");
    assertThat(directory.resolve("bank0/node.toml")).content().doesNotContain("member_file");
  }

  @Test
  void refusesAnEditedMemberFile() throws IOException {
    Path file = directory.resolve("bank2/member.json");
    Files.writeString(file, Files.readString(file).replace("127.0.0.1", "127.0.0.2"));

    banks.assertError(1, CREATE, "bank2/member.json: the member statement is not signed");
  }

  @Test
  void neverReplacesAnOutputFile() throws IOException {
    String key = Files.readString(directory.resolve("bank0/admin.key"));

    banks.assertError(
        1, "genesis sign @draft.json --output @bank0/admin.key" + SIGN, "already exists");

    assertThat(directory.resolve("bank0/admin.key")).hasContent(key);
  }

  @Test
  void readsExactAmountsAsASpreadsheetSavesThem() throws IOException {
    Files.writeString(
        directory.resolve("accounts.csv"),
        """
        \uFEFFBIC;Index;Currency;Balance minor units;Credit limit minor units;\r
        BANKDEF1; 4294967295 ;jpy;-5;5;\r
        ;;;;;\r
        \r
        "BANKDEF0";8;EUR;9223372036854775807;;\r
        BANKDEF0;7;EUR;9223372036854775807;0;\r
        """);

    banks.assertError(1, CREATE + " --delimiter ,", "separated by \",\"");
    banks.runJson(0, CREATE);

    assertThat(Documents.readGenesis(directory.resolve("genesis.json")).accounts())
        .containsExactly(
            new Genesis.AccountRange(
                Ids.createAccountId(0, 7), 2, Currency.parseCode("EUR"), Long.MAX_VALUE, 0),
            new Genesis.AccountRange(
                Ids.createAccountId(1, -1), 1, Currency.parseCode("JPY"), -5, 5));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          '' | BANKDEF0,0,EUR,1.000 | row 2: balance_minor_units is "1.000"
          '' | BANKDEF0,0,EUR,1E+12 | plain digits
          '' | BANKDEF0,0,EUR,1,000 | 5 cells, but the header has 4
          ,  | BANKDEF0,0,EUR,1,000 | in a column without a name
          '' | BANKDEF0,0,EUR,9223372036854775808 | expected 0 to 9223372036854775807
          '' | BANKDEF0,0,EUR,-1 | expected 0 to
          '' | BANKDEF0,0,EUR, | balance_minor_units is empty
          '' | BANKDEF0,0,ERU,1 | not an ISO 4217 code
          '' | BANKDEF9,0,EUR,1 | no member file has the BIC
          '' | BANKDEF0,0,EUR,"1 | invalid CSV
          ,count | BANKDEF0,4294967295,EUR,1,2 | count is 2; expected 1 to 1
          ,count | BANKDEF0,0,EUR,1,2;BANKDEF0,1,EUR,1,1 | account 1 of BANKDEF0 twice
          ,credit_limit | BANKDEF0,0,EUR,1,5 | unknown column "credit_limit"
          ,comment | '' | has no data row
          ,index | BANKDEF0,0,EUR,1,5 | appears twice
          """)
  void refusesAnAmbiguousOrInvalidRow(String extraColumns, String rows, String expectedMessage)
      throws IOException {
    Files.writeString(
        directory.resolve("accounts.csv"), HEADER + extraColumns + "\n" + rows.replace(';', '\n'));

    banks.assertError(1, CREATE, expectedMessage);

    assertThat(directory.resolve("genesis.json")).doesNotExist();
  }
}

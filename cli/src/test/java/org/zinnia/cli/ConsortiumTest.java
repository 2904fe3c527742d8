package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;
import static org.zinnia.cli.TestConsortium.GENESIS;
import static org.zinnia.cli.TestConsortium.formatEach;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Four banks set up a chain and govern it, on real sockets and files. */
class ConsortiumTest {
  private static final String ADMIN = GENESIS + " --admin-key @bank0/admin.key";
  private static final String GATEWAY = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void managesGatewaysAndAccounts() throws IOException {
    String secondGateway = GENESIS + " --gateway 0:2 --key @second.key";
    String publicKey = banks.generateKey("second.key");

    banks.runJson(0, "gateway add 0:2 --public-key " + publicKey + ADMIN);
    assertThat(
            banks
                .runJson(0, "account create 0:10 --currency EUR --count 300" + ADMIN)
                .get("entries"))
        .hasSize(300);
    banks.runJson(
        0, "transfer submit --from 0:0 --to 0:309 --amount 7 --wait final" + secondGateway);

    assertThat(banks.runJson(0, "account get 0:309" + GATEWAY).get("balance").asString())
        .isEqualTo("7");
    assertThat(
            banks
                .runJson(1, "account create 0:309 --currency USD --count 2" + ADMIN)
                .findValuesAsString("outcome"))
        .containsExactly("REJECTED_ALREADY_EXISTS", "APPLIED");
    banks.assertError(1, "gateway revoke 1:1" + ADMIN, "not signed by the key of gateway 1:0");
    banks.runJson(0, "gateway revoke 0:2" + ADMIN);
    TestConsortium.waitUntil(
        () ->
            CommandRun.execute(directory, "gateway list" + GATEWAY)
                .output()
                .contains("revoked  " + publicKey));
    banks.assertError(
        3, "transfer submit --from 0:0 --to 0:1 --amount 1" + secondGateway, "revoked");
  }

  @Test
  void printsAStatementWhileTheOwnReplicaIsDown() {
    banks.runJson(0, "transfer submit --from 0:0 --to 1:0 --amount 7 --wait final" + GATEWAY);
    TestConsortium.waitUntil(
        () ->
            IntStream.of(1, 2, 3)
                .allMatch(
                    bank ->
                        banks
                            .runJson(0, "account get 0:0 --proof --replica " + bank + GATEWAY)
                            .get("balance")
                            .asString()
                            .equals("993")));
    banks.stopNode("bank0");

    var statement =
        assertTimeoutPreemptively(
            Duration.ofMinutes(2), () -> banks.runJson(0, "account statement 0:0" + GATEWAY));

    assertThat(statement.get("opening_balance").asString()).isEqualTo("1000");
    assertThat(statement.get("transfers").findValuesAsString("amount")).containsExactly("-7");
  }

  @Test
  void opensAFundingAccountFromSignedCopies() throws IOException {
    var created =
        banks.runJson(
            0,
            "proposal create funding-account 0:9 --currency EUR --credit-limit 500000 --output @funding.json"
                + GENESIS);
    assertThat(created.get("description").toString()).contains("bank 0 (Bank0)", "5,000.00 EUR");
    for (int bank = 0; bank < 4; bank++) {
      banks.runJson(
          0,
          "proposal sign @funding.json"
              + formatEach("--admin-key @bank%d/admin.key --output @copy%d.json", bank)
              + GENESIS);
    }
    String incompleteSubmit = "proposal submit @copy0.json @copy1.json @copy1.json" + GENESIS;
    assertThat(banks.runJson(1, incompleteSubmit).get("error").asString())
        .endsWith("2 banks have signed and 3 must");

    // The approvals of banks 2 and 3 are now under replaced keys, and bank 2 signs again.
    for (int bank : new int[] {2, 3}) {
      banks.generateKey("bank" + bank + "/next.key");
      banks.runJson(
          0,
          "member rotate-admin-key"
              + formatEach("%d --admin-key @bank%d/admin.key --new-key @bank%d/next.key", bank)
              + GENESIS);
    }
    banks.runJson(
        0,
        "proposal merge --output @merged.json" + formatEach("@copy%d.json", 0, 1, 2, 3) + GENESIS);
    banks.assertError(
        3,
        "proposal submit @merged.json --timeout 2" + GENESIS,
        "not signed by a current admin key");
    banks.assertError(
        1, "proposal sign @merged.json --admin-key @bank2/next.key" + GENESIS, "--bank");
    banks.runJson(0, "proposal sign @merged.json --admin-key @bank2/next.key --bank 2" + GENESIS);
    banks.runJson(0, "proposal submit @merged.json" + GENESIS);
    banks.runJson(0, "proposal submit @merged.json" + GENESIS);

    banks.runJson(0, "transfer submit --from 0:9 --to 1:0 --amount 500000" + GATEWAY);
    banks.runJson(1, "transfer submit --from 0:9 --to 1:0 --amount 1" + GATEWAY);
  }

  @Test
  void replacesALostReplicaByAFreshSeat() throws IOException {
    banks.runJson(0, "transfer submit --from 0:0 --to 3:0 --amount 5 --wait final" + GATEWAY);
    // A final receipt implies no checkpoint, and three of four seats cannot certify one.
    TestConsortium.waitUntil(
        () -> banks.streamSigningNodes(0).filter(node -> node.checkpointHeight() > 0).count() == 4);
    banks.stopNode("bank3");
    banks.createMachine(3, "standby", "admin.key");
    banks.initializeNode("standby", " --member @standby/member.json");
    banks.startNode("standby");
    String ready =
        "member ready @standby/member.json --config @standby/node.toml --output @seat.json"
            + GENESIS;
    banks.assertError(1, ready + " --continued", "cannot continue that seat");
    assertThat(banks.runJson(0, ready + " --fresh").get("checkpoint_height").asLong()).isPositive();
    banks.runJson(0, "proposal create committee-change @seat.json --output @change.json" + GENESIS);
    String proposal = Files.readString(directory.resolve("change.json"));
    Files.writeString(
        directory.resolve("altered.json"),
        proposal.replace("\"is_fresh\": true", "\"is_fresh\": false"));
    banks.assertError(
        1,
        "proposal sign @altered.json" + ADMIN,
        "differs from the one that its new replica signed");
    Files.writeString(
        directory.resolve("stripped.json"),
        proposal.replaceFirst(",\\s*\"seat_signatures\": \\[[^]]*]", ""));
    banks.assertError(
        1, "proposal sign @stripped.json" + ADMIN, "lacks the signatures of its seat files");
    banks.runJson(0, "proposal sign @change.json --seat @seat.json" + ADMIN);
    banks.signProposal("change.json", 0, 1, 2);
    banks.assertError(1, "proposal submit @change.json" + GENESIS, "[3] have not signed");
    banks.signProposal("change.json", 3);
    banks.stopNode("standby");
    banks.assertError(
        3,
        "proposal submit @change.json" + GENESIS,
        "nothing was sent: the new replicas of banks [3]");
    banks.startNode("standby");
    banks.runJson(0, ready.replace("seat.json", "second-seat.json") + " --fresh");

    assertThat(banks.runJson(0, "proposal submit @change.json" + GENESIS).get("epoch").asInt())
        .isOne();

    banks.waitUntilSigning(1, 4);
    banks.runJson(0, "proposal submit @change.json" + GENESIS);
    banks.runJson(
        0,
        "transfer submit --from 3:0 --to 0:0 --amount 1005 --wait final --gateway 3:1 --key @bank3/gateway.key"
            + GENESIS);
    assertThat(banks.runJson(0, "member list" + GENESIS).at("/members/3/replica"))
        .isEqualTo(banks.runJson(0, "member list @standby/member.json").at("/members/0/replica"));
    banks.assertError(
        1,
        "proposal create committee-change @seat.json --output @late.json" + GENESIS,
        "run 'zinnia member ready' again");
  }

  @Test
  void rotatesAnAdminKeyAndThenContinuesTheSeatUnderANewReplicaKey() throws IOException {
    banks.generateKey("bank0/next.key");
    banks.runJson(0, "member rotate-admin-key 0 --new-key @bank0/next.key" + ADMIN);
    banks.runJson(
        0, "proposal create committee-change --keep-seats --output @renewal.json" + GENESIS);
    banks.assertError(
        1,
        "proposal sign @renewal.json --admin-key @bank0/next.key" + GENESIS,
        "until the next epoch");
    banks.signProposal("renewal.json", 1, 2, 3);
    banks.runJson(0, "proposal submit @renewal.json" + GENESIS);
    banks.waitUntilSigning(1, 4);

    banks.createMember(
        0, "bank0", "next.key", banks.generateKey("bank0/second.key"), "second.json");
    String ready =
        "member ready @bank0/second.json --config @bank0/node.toml --output @seat.json" + GENESIS;
    banks.assertError(1, ready + " --continued", "has not loaded replica key");
    banks.stopNode("bank0");
    Path config = directory.resolve("bank0/node.toml");
    Files.writeString(
        config, Files.readString(config).replace("'replica.key'", "'replica.key', 'second.key'"));
    banks.startNode("bank0");
    banks.waitUntilSigning(1, 4);
    banks.assertError(1, ready + " --fresh", "a fresh seat needs a new one");
    banks.runJson(0, ready + " --continued");
    banks.runJson(0, "proposal create committee-change @seat.json --output @change.json" + GENESIS);
    banks.assertError(1, "proposal sign @change.json" + ADMIN, "no bank's admin key");
    banks.assertError(
        1,
        "proposal sign @renewal.json --seat @seat.json" + ADMIN,
        "does not give bank 0 the seat");
    banks.runJson(0, "proposal sign @change.json --admin-key @bank0/next.key" + GENESIS);
    banks.signProposal("change.json", 1, 2);
    banks.runJson(0, "proposal submit @change.json" + GENESIS);

    // With four seats, a checkpoint needs the new key's signature.
    banks.runJson(0, "transfer submit --from 0:0 --to 1:0 --amount 5 --wait final" + GATEWAY);
  }

  @Test
  void finishesAForcedRetirementWithAWaiver() {
    banks.stopNode("bank3");
    banks.runJson(0, "proposal create committee-change --retire 3 --output @change.json" + GENESIS);
    banks.signProposal("change.json", 0, 1, 2, 3);
    banks.assertError(
        1, "proposal create waiver --seats 0,1 --output @waiver.json" + GENESIS, "must number 3");
    banks.runJson(0, "proposal create waiver --seats 0,1,2 --output @waiver.json" + GENESIS);
    banks.runJson(0, "proposal create waiver --seats 1,2,3 --output @other.json" + GENESIS);
    banks.signProposal("waiver.json", 0, 1, 2, 0);
    banks.assertError(1, "proposal sign @other.json" + ADMIN, "shares 2 named or proven seats");
    banks.assertError(
        1,
        "proposal merge @waiver.json @other.json --output @merged.json" + GENESIS,
        "another proposal");
    banks.assertError(3, "proposal submit @waiver.json" + GENESIS, "nothing to waive");
    banks.assertError(
        3,
        "proposal submit @change.json" + GENESIS,
        "closing the epoch needs 4; banks [3] are unavailable");
    banks.runJson(0, "transfer submit --from 0:0 --to 3:0 --amount 5 --wait saved" + GATEWAY);
    banks.assertError(
        3, "proposal submit @change.json --force --timeout 1" + GENESIS, "has not closed");
    TestConsortium.waitUntil(
        () -> !CommandRun.execute(directory, "status --all" + GENESIS).output().contains("ACTIVE"));

    assertThat(
            banks
                .runJson(0, "proposal submit @waiver.json" + GENESIS)
                .get("committee_size")
                .asInt())
        .isEqualTo(3);

    banks.runJson(
        0,
        "transfer submit --from 3:0 --to 0:0 --amount 1005 --gateway 3:1 --key @bank3/gateway.key"
            + GENESIS);
  }
}

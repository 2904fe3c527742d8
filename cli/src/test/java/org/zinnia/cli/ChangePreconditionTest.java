package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.testing.ExpectedFailure;

@Timeout(300)
class ChangePreconditionTest {
  private static final String SUBMIT = "proposal submit @change.json --timeout 2" + GENESIS;

  @TempDir Path directory;
  private TestConsortium banks;

  @BeforeEach
  void signChange() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    banks.runJson(
        0, "proposal create committee-change --keep-seats --output @change.json" + GENESIS);
    banks.signProposal("change.json", 0, 1, 2, 3);
  }

  @AfterEach
  void stopChain() throws IOException {
    banks.close();
  }

  @Test
  void sendsNoChangeThatNeedsAReplicaWithoutItsSignerState() throws IOException {
    List<String> machines = List.of("bank2", "bank3");
    machines.forEach(banks::stopNode);
    for (String machine : machines) {
      banks.runJson(0, "node rejoin --config @" + machine + "/node.toml");
      banks.startNode(machine);
    }
    TestConsortium.waitUntil(
        () ->
            IntStream.range(0, 4)
                .allMatch(
                    bank -> banks.getHost("bank" + bank).getStatus().unreachable().isEmpty()));

    banks.assertError(3, SUBMIT, "nothing was sent");
  }

  @Test
  void sendsAWaiverForASeatThatRestartedDuringTheChange() throws IOException {
    banks.stopNode("bank3");
    banks.assertError(3, SUBMIT + " --force", "has not closed");
    banks.stopNode("bank0");
    banks.startNode("bank0");
    TestConsortium.waitUntil(
        () ->
            IntStream.range(0, 3)
                .mapToObj(bank -> banks.getHost("bank" + bank).getStatus())
                .allMatch(status -> status.recovery() != null && status.unreachable().size() == 1));
    banks.runJson(0, "proposal create waiver --seats 0,1,2 --output @waiver.json" + GENESIS);
    banks.signProposal("waiver.json", 0, 1, 2);

    banks.runJson(0, "proposal submit @waiver.json --timeout 120" + GENESIS);
  }

  @Test
  @ExpectedFailure("replaced admin keys have closed the epoch")
  void refusesAChangeWhoseQuorumNeedsReplacedAdminKeys() throws IOException {
    for (int bank = 0; bank < 2; bank++) {
      banks.generateKey("new" + bank + ".key");
      banks.runJson(
          0,
          "member rotate-admin-key %d --timeout 120 --admin-key @bank%d/admin.key --new-key @new%d.key"
                  .formatted(bank, bank, bank)
              + GENESIS);
    }

    CommandRun run =
        CommandRun.execute(directory, "proposal submit @change.json --timeout 120" + GENESIS);

    assertThat(run.exitCode()).as("replaced admin keys have closed the epoch").isNotZero();
  }

  @Test
  void confirmsARotationThatIsRepeatedWithTheReplacedKey() throws IOException {
    banks.generateKey("new.key");
    banks.generateKey("other.key");
    String rotation =
        "member rotate-admin-key 0 --timeout 120 --admin-key @bank0/admin.key"
            + GENESIS
            + " --new-key ";
    banks.runJson(0, rotation + "@new.key");

    banks.runJson(0, rotation + "@new.key");
    banks.runJson(1, rotation + "@other.key");
  }
}

package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.Retention;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;

/** A converted journal's comparison with the log makes progress for twice a command's timeout. */
@Timeout(300)
class JournalComparisonWaitTest {
  private static final String CALLER = GENESIS + " --gateway 0:1 --key @bank0/gateway.key";
  private static final Duration COMMAND_TIMEOUT = Duration.ofSeconds(15);
  private static final int PAYMENT_COUNT = 100;

  private final List<GatewayProxy> proxies = new ArrayList<>();
  @TempDir Path directory;
  private TestConsortium banks;
  private volatile boolean isClientOpen;
  private volatile long openNanos;

  @BeforeEach
  void startChain() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      proxies.add(banks.restartBehindProxy("bank" + bank));
      banks.waitUntilSigning(0, TestConsortium.BANK_COUNT);
    }
  }

  @AfterEach
  void stopChain() throws IOException {
    proxies.forEach(GatewayProxy::close);
    banks.close();
  }

  @ParameterizedTest
  @CsvSource({
    "transfer submit --from 0:0 --to 1:0 --amount 8 --idempotency-key pending, APPLIED",
    "transfer cancel --all, CANCELLED"
  })
  void waitsForTheComparisonWithANumberedSubmission(String command, String expectedOutcome)
      throws IOException {
    writeUnverifiedJournal();
    proxies.forEach(proxy -> proxy.editor = this::editMessage);

    var result = banks.runJson(0, command + CALLER + " --timeout " + COMMAND_TIMEOUT.toSeconds());

    assertThat(result.findValuesAsString("outcome")).containsOnly(expectedOutcome);
  }

  private void writeUnverifiedJournal() throws IOException {
    var file = new StringBuilder("id,debit_index,credit_bic,credit_index,amount,currency\n");
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      file.append(index).append(",0,BANKDEF1,0,0.01,EUR\n");
    }
    Files.writeString(directory.resolve("file.csv"), file);
    banks.runJson(0, "transfer submit @file.csv --timeout 120" + CALLER);
    JournalCommandsTest.writePendingTransfer(directory, "bank0/gateway.key", "pending", 8);
    try (var journal =
        ClientJournal.open(
            directory.resolve("bank0/gateway.key.journal"),
            Documents.readGenesis(directory.resolve("genesis.json")).computeChainId(),
            Ids.createGatewayId(0, 1),
            Retention.DEFAULT)) {
      journal.markSequencesVerified(PAYMENT_COUNT);
    }
  }

  /** A failed survey ends the wait in {@code open}, after which the command asks for the status. */
  private Object editMessage(Object message) {
    if (!isClientOpen && message instanceof Wire.GetStatusRequest) {
      openNanos = System.nanoTime();
      isClientOpen = true;
    } else if (!isClientOpen && message instanceof Wire.GetGatewayResponse) {
      throw new IllegalStateException("surveys fail until the client is open");
    }
    return message instanceof Wire.SubmitResponse response ? throttleReceipts(response) : message;
  }

  private Wire.SubmitResponse throttleReceipts(Wire.SubmitResponse response) {
    long availableCount =
        PAYMENT_COUNT * (System.nanoTime() - openNanos) / (2 * COMMAND_TIMEOUT.toNanos());
    var refusal =
        Wire.Refusal.newBuilder().setReason(Wire.Refusal.Reason.REASON_EXPIRED).setRetryable(true);
    var edited = response.toBuilder().clearBlocks();
    for (Wire.BlockReceipts block : response.getBlocksList()) {
      var available = block.toBuilder().clearResults();
      for (Wire.EntryResult result : block.getResultsList()) {
        long sequence = WireCodec.decodeValue(result.getContent(), EntryContent::read).sequence();
        if (sequence >= availableCount && sequence < PAYMENT_COUNT) {
          refusal.addSequences(sequence);
        } else {
          available.addResults(result);
        }
      }
      if (available.getResultsCount() > 0) {
        edited.addBlocks(available);
      }
    }
    return refusal.getSequencesCount() == 0 ? response : edited.addRefusals(refusal).build();
  }
}

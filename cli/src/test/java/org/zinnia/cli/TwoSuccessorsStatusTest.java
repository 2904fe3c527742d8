package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.TrustFile;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;

class TwoSuccessorsStatusTest {
  @TempDir Path directory;

  @Test
  void showsTheSuccessorThatEachReplicaFollows() throws IOException {
    try (var banks = new TestConsortium(directory)) {
      banks.startChain();
      banks.runJson(
          0, "proposal create committee-change --keep-seats --output @change.json" + GENESIS);
      banks.signProposal("change.json", 0, 1, 2, 3);
      banks.runJson(0, "proposal submit @change.json --force --timeout 120" + GENESIS);
      banks.waitUntilSigning(1, TestConsortium.BANK_COUNT);
      EpochHistory history = banks.getHost("bank0").getHead().history();
      EpochRecord record = history.getRecords().getFirst();
      TrustFile file =
          TrustFile.open(history.getPrefix(0), directory.resolve("genesis.json.epochs"));
      file.acceptRecord(record);
      assertThat(file.acceptRecord(signOtherSuccessor(record)).findStopReason()).isNotNull();

      var run = CommandRun.execute(directory, "status --all" + GENESIS);

      assertThat(run.exitCode()).as(run.output()).isZero();
      assertThat(run.output())
          .contains(
              "follows the decision " + record.blockProof().header().computeId().hash().toHex());
    }
  }

  private EpochRecord signOtherSuccessor(EpochRecord record) throws IOException {
    // The timestamp is the header's last field.
    byte[] encoded = record.blockProof().header().encode();
    encoded[encoded.length - 1] ^= 1;
    BlockHeader header = ByteReader.decode(encoded, BlockHeader::read);
    Statement statement = Statement.forBlock(StatementKind.COMMIT, header);
    List<Signature> signatures = new ArrayList<>();
    for (int bank = 0; bank < TestConsortium.BANK_COUNT; bank++) {
      signatures.add(
          KeyFiles.read(directory.resolve("bank" + bank + "/replica.key"))
              .sign(statement.createSignedBytes(header.chainId())));
    }
    return new EpochRecord(
        record.decision(),
        new BlockProof(
            header, null, Certificate.of(statement, BankSet.of(0, 1, 2, 3), signatures::get)),
        record.countedProofs(),
        record.countedChanges(),
        record.waiver());
  }
}

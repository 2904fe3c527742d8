package org.zinnia.protocol.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.hash.Digest;

class BlockTest {
  private static final Block BLOCK = SURVIVING.block().block();
  private static final Statement JUSTIFY = CHECKPOINT.getPrepare();

  @Test
  void omitsTheJustifyCertificateOnlyForTheStartingBlock() {
    assertThatCode(FIRST.block()::verifyStructure).doesNotThrowAnyException();
    assertThatCode(REPLAY.block()::verifyStructure).doesNotThrowAnyException();
    assertThatCode(createBlock(JUSTIFY)::verifyStructure).doesNotThrowAnyException();
    assertRejected(BLOCK::verifyStructure, "justify certificate does not match");
  }

  @ParameterizedTest
  @MethodSource("createWrongJustifyStatements")
  void rejectsAnotherJustifyStatement(Statement statement) {
    assertRejected(createBlock(statement)::verifyStructure, "justify certificate does not match");
  }

  @Test
  void rejectsAnotherPayloadOrOtherBatches() {
    Block first = FIRST.block().block();
    var shortPayload = new EntryPayload(first.getEntryPayload().batchDigests(), new byte[4]);
    Block shortBlock = ROOT.appendBlock(0, 1, shortPayload, List.of(), false).block().block();

    assertRejected(
        new Block(first.header(), BLOCK.payload(), null)::verifyStructure,
        "payload does not match");
    assertRejected(
        new FullBlock(first, SURVIVING.block().batches())::verifyStructure, "batches do not match");
    assertRejected(
        new FullBlock(shortBlock, FIRST.block().batches())::verifyStructure,
        "batches do not match");
  }

  @Test
  void aCertificateCommitsOnlyInItsOwnInstance() {
    ChainBlock decisionBlock = CONSORTIUM.createDecisionBlock(0, RECORDS.getFirst().decision());
    BlockProof decisionProof =
        decisionBlock.createProof(
            decisionBlock, CONSORTIUM.createCertificate(decisionBlock.getCommit(), QUORUM));
    BlockProof checkpointProof =
        CHECKPOINT.createProof(
            CHECKPOINT, CONSORTIUM.createCertificate(CHECKPOINT.getConfirmation(), SUPERMAJORITY));
    EpochHistory history = CONSORTIUM.getHistory();

    assertRejected(() -> history.verifyBlockProof(decisionProof), "expected MAIN");
    assertRejected(
        () ->
            checkpointProof.verify(
                history.getVerifier(), Instance.EPOCH_CHANGE, history.getCommittee()),
        "a CONFIRM certificate does not commit");
  }

  @Test
  void aCheckpointIsABlockAboveTheGenesisThatNamesItsOwnHeight() {
    assertThat(
            Stream.of(ROOT, FIRST, CHECKPOINT, SURVIVING)
                .map(block -> block.getHeader().isCheckpoint()))
        .containsExactly(false, false, true, false);
  }

  @Test
  void aVoteCarriesOnlyTheLastInViewFlag() {
    byte[] bytes = FIRST.getHeader().encode();
    int flagsOffset = bytes.length - Long.BYTES - 1;

    for (int flags = 0; flags < 8; flags++) {
      bytes[flagsOffset] = (byte) flags;
      Statement vote =
          Statement.forBlock(StatementKind.PREPARE, ByteReader.decode(bytes, BlockHeader::read));
      assertThat(vote.getProvenView(7)).isEqualTo(flags % 2 == 1 ? 8 : 1);
    }
  }

  static Stream<Statement> createWrongJustifyStatements() {
    return Stream.of(
        CHECKPOINT.getCommit(),
        createJustify(1, Instance.MAIN, JUSTIFY.rank(), JUSTIFY.blockHash()),
        createJustify(0, Instance.EPOCH_CHANGE, JUSTIFY.rank(), JUSTIFY.blockHash()),
        createJustify(0, Instance.MAIN, new Rank(2, 2), JUSTIFY.blockHash()),
        createJustify(0, Instance.MAIN, JUSTIFY.rank(), Digest.ZERO));
  }

  private static Statement createJustify(int epoch, Instance instance, Rank rank, Digest hash) {
    return new Statement(
        StatementKind.PREPARE,
        epoch,
        instance,
        rank,
        hash,
        JUSTIFY.justifyRank(),
        false,
        Digest.ZERO);
  }

  private static Block createBlock(Statement justify) {
    return new Block(
        BLOCK.header(), BLOCK.payload(), CONSORTIUM.createCertificate(justify, QUORUM));
  }
}

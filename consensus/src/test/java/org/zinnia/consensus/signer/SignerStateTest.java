package org.zinnia.consensus.signer;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.util.HexFormat;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

class SignerStateTest {
  private static final String VOTING_STATE = "0000000000000001" + "00".repeat(35);

  @Test
  void encodesTheInitialStateInFormat3() {
    assertThat(SignerState.createInitial().encode())
        .asHexString()
        .isEqualTo("03" + "00".repeat(45) + (VOTING_STATE + "00").repeat(2) + "00".repeat(7));
  }

  @Test
  void decodesFormat2() {
    byte[] encoded =
        HexFormat.of().parseHex("02" + "00".repeat(45) + VOTING_STATE.repeat(2) + "00".repeat(7));

    assertThat(ByteReader.decode(encoded, SignerState::read))
        .isEqualTo(SignerState.createInitial());
  }

  @Test
  void convertsFormat1AndStartsFromTheCommitCertificate() {
    byte[] encoded =
        HexFormat.of()
            .parseHex("01" + "00".repeat(13) + VOTING_STATE + VOTING_STATE + "00".repeat(6));
    SignerState state = ByteReader.decode(encoded, SignerState::read);
    assertThat(SignerState.isFirstFormat(encoded)).isTrue();
    assertThat(state).isEqualTo(SignerState.createInitial());
    SignerDriver driver = new SignerDriver();
    driver.start(state);
    var committed = BlockTree.verifyCommitted(driver.tree.addBlock(BlockTree.ROOT, 1));

    driver.signer.convertState(committed);
    driver.sync();

    assertThat(driver.storage.loadState().committed()).isEqualTo(committed.certificate());
  }

  @Test
  void decodesItsOwnEncoding() {
    SignerState state = createFullState();

    assertThat(ByteReader.decode(state.encode(), SignerState::read)).isEqualTo(state);
  }

  @Test
  void detectsStatementsAboveItsHighWaterMarkForEachKind() {
    SignerDriver driver = new SignerDriver();
    BlockHeader first = driver.tree.addBlock(BlockTree.ROOT, 1);
    BlockHeader second = driver.tree.addBlock(first, 1);
    BlockHeader nextEpoch = BlockHeader.createRoot(BlockTree.CHAIN_ID, 1, Instance.MAIN);
    driver.signPrepare(second);
    driver.signCommit(first);
    Predicate<Statement> isAbove = driver.signer.getState()::isAboveHighWaterMark;

    assertThat(isAbove)
        .accepts(
            Statement.forBlock(StatementKind.COMMIT, second),
            Statement.forBlock(StatementKind.PREPARE, driver.tree.addBlock(second, 1)),
            Statement.forBlock(StatementKind.PREPARE, nextEpoch),
            Statement.forReport(0, Rank.ZERO, Digest.ZERO))
        .rejects(
            Statement.forBlock(StatementKind.PREPARE, second),
            Statement.forBlock(StatementKind.COMMIT, first),
            Statement.forTimeout(1, Instance.MAIN, 9),
            SignerDriver.createAttestation(second));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "40s")
  void decodesOnlyCanonicalInput(byte[] input) {
    byte[] bytes = input == null ? new byte[0] : input;
    try {
      SignerState state = ByteReader.decode(bytes, SignerState::read);
      if (bytes[0] < state.encode()[0]) {
        assertThat(ByteReader.decode(state.encode(), SignerState::read)).isEqualTo(state);
      } else {
        assertThat(state.encode()).isEqualTo(bytes);
      }
    } catch (InvalidDataException exception) {
      assertThat(exception.getMessage()).isNotBlank();
    }
  }

  static Stream<byte[]> createSeeds() {
    return Stream.of(SignerState.createInitial(), createFullState()).map(SignerState::encode);
  }

  private static SignerState createFullState() {
    SignerDriver driver = new SignerDriver();
    BlockHeader adopted = driver.tree.addBlock(BlockTree.ROOT, 3);
    driver.start(null);
    driver.signer.adoptLock(BlockTree.verifyPrepared(adopted), SignerDriver.SEAT_COUNT);
    driver.signAttestation(adopted);
    driver.signConfirmation(adopted);
    driver.enterView(5);
    driver.signCommit(driver.tree.addBlock(driver.tree.addBlock(BlockTree.ROOT, 4), 5));
    driver.enterView(Instance.EPOCH_CHANGE, 2);
    driver.releaseReport();
    return driver.signer.getState();
  }
}

package org.zinnia.protocol.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.CULPRITS;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.createReversal;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.fixture.FourEpochs.createSurvivingReceipt;
import static org.zinnia.protocol.fixture.Rejections.assertRejected;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Keys;

/** The test vectors hold further valid and forged reversal proofs. */
class ReversalProofTest {
  private static final EpochHistory HISTORY = createHistory(2);

  @Test
  void derivesTheDispositionFromTheCurrentReceipt() {
    assertThat(createReversal(2, null).getDisposition()).isEqualTo(Disposition.REVERTED);
    assertThat(createReversal(0, createSurvivingReceipt(0)).getDisposition())
        .isEqualTo(Disposition.KEPT);
    assertThat(createReversal(1, createSurvivingReceipt(1)).getDisposition())
        .isEqualTo(Disposition.REVERTED);
    assertThat(createReversal(2, createSavedReceipt(REPLAY, 0, SURVIVORS)).getDisposition())
        .isEqualTo(Disposition.REPLAYED);
  }

  @Test
  void theSameContentWithAnotherOutcomeIsReverted() {
    Receipt kept = createSurvivingReceipt(0);
    var rejected =
        new Receipt(
            kept.content(),
            Outcome.REJECTED_INSUFFICIENT_FUNDS,
            0,
            kept.resultsPath(),
            kept.blockProof());

    assertThat(createReversal(0, rejected).getDisposition()).isEqualTo(Disposition.REVERTED);
    assertRejected(() -> createReversal(0, rejected).verify(HISTORY), "are not in the block");
  }

  @Test
  void acceptsAFinalCurrentReceiptOfTheClosedEpoch() {
    Receipt current =
        SURVIVING.createReceipt(
            0, WINNER, CONSORTIUM.createCertificate(WINNER.getConfirmation(), SUPERMAJORITY));

    assertThat(createReversal(0, current).verify(HISTORY)).isEqualTo(CULPRITS);
  }

  @Test
  void rejectsACurrentReceiptOfAnotherGateway() {
    var content = new EntryContent(Ids.createGatewayId(0, 2), 5, new Operation.Cancel());
    Receipt current = createSavedReceipt(WINNER.appendEntries(1, 1, content), 0, SURVIVORS);

    assertRejected(() -> createReversal(0, current).verify(HISTORY), "another sequence number");
  }

  @Test
  void aProofAgainstExcludedKeysExplainsNoLaterFork() {
    assertThat(ReversalProof.selectCauses(List.of(EQUIVOCATION), HISTORY, 0)).hasSize(1);
    assertThat(ReversalProof.selectCauses(List.of(EQUIVOCATION), HISTORY, 2)).isEmpty();
  }

  @Test
  void aBlockAboveTheWinnerIsDisplaced() {
    Receipt receipt =
        createSavedReceipt(WINNER.appendEntries(0, 1, ChainBlock.createTransfer(20, 1)), 0, QUORUM);

    assertThat(new ReversalProof(receipt, null, List.of(EQUIVOCATION), null).verify(HISTORY))
        .isEqualTo(CULPRITS);
  }

  @Test
  void countsEachBankOnceAndIgnoresKeysWithoutASeat() {
    List<Proof.Culprit> culprits =
        Stream.of(
                Keys.getReplicaKey(0),
                Keys.getReplicaKey(1),
                Keys.getNewReplicaKey(1),
                Keys.getReplicaKey(7))
            .map(key -> CONSORTIUM.createCulprit(EQUIVOCATION.first(), EQUIVOCATION.second(), key))
            .toList();
    Proof proof = new Proof(EQUIVOCATION.first(), EQUIVOCATION.second(), null, culprits);
    ReversalProof valid = createReversal(0, null);

    assertRejected(
        () ->
            new ReversalProof(valid.displacedReceipt(), valid.displacement(), List.of(proof), null)
                .verify(HISTORY),
        "2 replicas, 3 required");
  }
}

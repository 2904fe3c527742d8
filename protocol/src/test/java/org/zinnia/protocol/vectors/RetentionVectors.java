package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.CULPRITS;
import static org.zinnia.protocol.fixture.FourEpochs.OTHER_QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.fixture.PaymentFork.createOrder;
import static org.zinnia.protocol.fixture.PaymentFork.signGroup;
import static org.zinnia.protocol.vectors.DocumentVector.createValid;

import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Consortium;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * One id pays three amounts: before a fork, in it, and after it. The second payment is displaced,
 * and replayed at a lower height. The horizon has passed each use before the next.
 */
final class RetentionVectors {
  private static final ChainBlock EARLIER = appendUse(CHECKPOINT, 0, 1, 1);
  private static final ChainBlock FORK = appendFiller(EARLIER, 0, getHeight(EARLIER), 10);
  private static final ChainBlock WINNER = appendFiller(FORK, 0, getHeight(EARLIER), 11);
  private static final ChainBlock SIBLING = appendFiller(FORK, 0, getHeight(EARLIER), 12);
  private static final ChainBlock DISPLACED =
      appendUse(appendFiller(SIBLING, 0, getHeight(EARLIER), 13), 0, getHeight(EARLIER), 2);
  private static final ChainBlock REPLAY = appendUse(WINNER, 1, getHeight(EARLIER), 2);
  private static final ChainBlock LATER =
      appendUse(appendFiller(REPLAY, 1, getHeight(REPLAY), 14), 1, getHeight(REPLAY), 3);

  private RetentionVectors() {}

  static Stream<DocumentVector> createVectors() {
    return Stream.of(
        createValid("retention-earlier-use-of-the-id", createEarlierUse()),
        createValid("retention-same-use-of-the-id", createSameUse()),
        createValid("retention-later-use-of-the-id", createLaterUse()));
  }

  static Document createEarlierUse() {
    return createReversal(
        EARLIER.createReceipt(
            0, REPLAY, CONSORTIUM.createCertificate(REPLAY.getCommit(), SURVIVORS)));
  }

  static Document createSameUse() {
    return createReversal(createSavedReceipt(REPLAY, 0, SURVIVORS));
  }

  static Document createLaterUse() {
    return createReversal(createSavedReceipt(LATER, 0, SURVIVORS));
  }

  private static Document createReversal(Receipt current) {
    List<Proof> proofs =
        List.of(CONSORTIUM.createProof(WINNER.getCommit(), SIBLING.getCommit(), null, CULPRITS));
    var segment = new DisplacedSegment(DISPLACED.getId(), getHeight(FORK), getHeight(FORK), true);
    EpochHistory genesis = CONSORTIUM.getHistory();
    var decision =
        new Decision(
            List.of(),
            proofs,
            null,
            WINNER.getHeader(),
            List.of(segment),
            genesis.getCommittee().getAdminKeys());
    return ReversalDocument.of(
        new ReversalProof(createSavedReceipt(DISPLACED, 0, OTHER_QUORUM), null, proofs, current),
        genesis.appendRecord(
            CONSORTIUM.createRecord(0, decision, BankSet.of(3, 4, 5), Keys::getReplicaKey, null)));
  }

  private static ChainBlock appendUse(
      ChainBlock parent, int epoch, long horizonHeight, int operationNumber) {
    var item = new Group.Item(createOrder(0).id(), createOrder(operationNumber).operation());
    return parent.appendGroups(epoch, horizonHeight, signGroup(epoch, Consortium.GATEWAY_ID, item));
  }

  private static ChainBlock appendFiller(
      ChainBlock parent, int epoch, long horizonHeight, int orderNumber) {
    return parent.appendGroups(
        epoch, horizonHeight, signGroup(epoch, Consortium.GATEWAY_ID, createOrder(orderNumber)));
  }

  private static long getHeight(ChainBlock block) {
    return block.getHeader().height();
  }
}

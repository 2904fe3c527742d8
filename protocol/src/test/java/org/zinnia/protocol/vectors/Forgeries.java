package org.zinnia.protocol.vectors;

import static org.zinnia.protocol.fixture.ChainBlock.createTransfer;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_2_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_3_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.EQUIVOCATION;
import static org.zinnia.protocol.fixture.FourEpochs.FIRST;
import static org.zinnia.protocol.fixture.FourEpochs.OTHER_QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.REPLAY;
import static org.zinnia.protocol.fixture.FourEpochs.ROOT;
import static org.zinnia.protocol.fixture.FourEpochs.SUPERMAJORITY;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVORS;
import static org.zinnia.protocol.fixture.FourEpochs.WINNER;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.createReversal;
import static org.zinnia.protocol.fixture.FourEpochs.createSavedReceipt;
import static org.zinnia.protocol.fixture.FourEpochs.createSurvivingReceipt;
import static org.zinnia.protocol.fixture.FourEpochs.getLatestKey;
import static org.zinnia.protocol.fixture.UnusedSequences.ACTIVE_GATEWAY;
import static org.zinnia.protocol.fixture.UnusedSequences.REVOKED_GATEWAY;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.fixture.UnusedSequences;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * Forges documents of the {@link FourEpochs}, whose newest epoch is 3. The second verifier's tests
 * run {@link #main} from this source file, so it uses no test library.
 */
final class Forgeries {
  static final int NEWEST_EPOCH = 3;
  private static final SigningKey FORGED_KEY = Keys.getKey("forged replica");

  /** Banks 3 to 5 equivocate in epoch 2, which has nothing to do with the fork of epoch 0. */
  private static final Proof LATER_PROOF = createLaterProof();

  private static final ChainBlock INVENTED = WINNER.appendEntries(0, 1, createTransfer(6, 1_000));
  private static final ChainBlock INVENTED_LATER =
      WINNER.appendEntries(1, 1, createTransfer(6, 999));

  /** {@code verdict} is null if the document is invalid for a verifier with {@code anchor}. */
  record Forgery(
      ObjectNode json,
      EpochHistory anchor,
      @Nullable Document document,
      @Nullable Verdict verdict) {}

  private Forgeries() {}

  /** Prints {@code arguments[0]} forgeries of each class with their verdicts, one for each line. */
  static void main(String[] arguments) {
    for (boolean hasClosedKeys : List.of(false, true)) {
      generateForgeries(new Random(1), hasClosedKeys)
          .limit(Integer.parseInt(arguments[0]))
          .forEach(forgery -> IO.println(formatForgery(forgery)));
    }
  }

  /** The forger has the genuine documents, and optionally the replica keys of the closed epochs. */
  static Stream<Forgery> generateForgeries(Random random, boolean hasClosedKeys) {
    Stream<Document> documents =
        Stream.concat(
            createKeylessDocuments(), hasClosedKeys ? createSignedForgeries() : Stream.empty());
    var mixer = new DocumentMixer(documents.map(Documents::toJson).toList(), random);
    List<EpochHistory> anchors = List.of(createHistory(0), createHistory(NEWEST_EPOCH));
    return Stream.generate(mixer::createMix)
        .map(Forgeries::repairCulprits)
        .flatMap(json -> anchors.stream().map(anchor -> verifyForgery(json, anchor)));
  }

  static Document parseDocument(ObjectNode json) {
    return Documents.parse(json.toString().getBytes(StandardCharsets.UTF_8), Document.class);
  }

  private static Forgery verifyForgery(ObjectNode json, EpochHistory anchor) {
    try {
      Document document = parseDocument(json);
      return new Forgery(json, anchor, document, Documents.createVerdict(document, anchor, anchor));
    } catch (InvalidDataException _) {
      return new Forgery(json, anchor, null, null);
    }
  }

  /** No signature covers the list of culprits, so a forger makes it match the other parts. */
  private static ObjectNode repairCulprits(ObjectNode json) {
    try {
      Document document = parseDocument(json);
      List<Culprit> culprits =
          Culprit.listAll(
              Documents.extractProofs(document),
              createHistory(0).mergeRecords(document.epochRecords()));
      json.putArray("culprits").addAll(culprits.stream().map(RecordMapper::toJson).toList());
      return json;
    } catch (InvalidDataException _) {
      return json;
    }
  }

  private static Stream<Document> createKeylessDocuments() {
    Receipt surviving = createSavedReceipt(SURVIVING, 1, QUORUM);
    Receipt withPath =
        surviving.withBlockProof(surviving.blockProof().withWinnerPath(WINNER.getHistoryPath(3)));
    EpochHistory history = createHistory(NEWEST_EPOCH);
    Receipt displaced = createSavedReceipt(DISPLACED, 1, OTHER_QUORUM);
    Receipt withCopiedPath =
        displaced.withBlockProof(
            displaced.blockProof().withWinnerPath(withPath.blockProof().winnerPath()));
    return Stream.of(
        ReceiptDocument.of(withPath, history),
        ReceiptDocument.of(withCopiedPath, history),
        ReceiptDocument.of(displaced, history),
        ReceiptDocument.of(createConfirmedReceipt(FIRST, SUPERMAJORITY), createHistory(0)),
        ReceiptDocument.of(createSavedReceipt(REPLAY, 0, SURVIVORS), createHistory(1)),
        ReceiptDocument.of(createSavedReceipt(EPOCH_3_BLOCK, 0, QUORUM), history),
        UnusedSequences.createDocument(EPOCH_3_BLOCK, REVOKED_GATEWAY, 2, NEWEST_EPOCH, false),
        UnusedSequences.createDocument(EPOCH_3_BLOCK, ACTIVE_GATEWAY, 5, NEWEST_EPOCH, false),
        EvidenceDocument.of(List.of(EQUIVOCATION, LATER_PROOF), history),
        ReversalDocument.of(createReversal(1, withPath), createHistory(1)),
        ReversalDocument.of(createReversal(0, createSurvivingReceipt(0)), createHistory(1)),
        createReversalDocument(createSavedReceipt(REPLAY, 0, SURVIVORS), 2, history));
  }

  private static Stream<Document> createSignedForgeries() {
    EpochHistory history = createHistory(NEWEST_EPOCH);
    EpochHistory forgedHistory = createForgedHistory();
    Proof framing =
        new Proof(
            EQUIVOCATION.first(),
            EQUIVOCATION.second(),
            null,
            List.of(
                CONSORTIUM.createCulprit(EQUIVOCATION.first(), EQUIVOCATION.second(), FORGED_KEY)));
    return Stream.of(
        ReceiptDocument.of(createConfirmedReceipt(INVENTED, SUPERMAJORITY), history),
        ReceiptDocument.of(createConfirmedReceipt(INVENTED_LATER, SURVIVORS), history),
        ReceiptDocument.of(createConfirmedReceipt(DISPLACED, SUPERMAJORITY), history),
        createReversalDocument(createConfirmedReceipt(INVENTED, SUPERMAJORITY), 1, history),
        createReversalDocument(createConfirmedReceipt(INVENTED_LATER, SURVIVORS), 1, history),
        UnusedSequences.createDocument(WINNER, ACTIVE_GATEWAY, 3, NEWEST_EPOCH, true),
        EvidenceDocument.of(List.of(framing), forgedHistory),
        ReversalDocument.of(
            new ReversalProof(
                createSavedReceipt(SURVIVING, 0, QUORUM), null, List.of(EQUIVOCATION), null),
            forgedHistory));
  }

  /** The keys of epoch 0 choose another winner, install their own admin key and re-key bank 6. */
  private static EpochHistory createForgedHistory() {
    SigningKey adminKey = Keys.getKey("forged admin");
    List<SeatChange> seats = List.of(CONSORTIUM.createSeatChange(1, 6, FORGED_KEY, true));
    Signature signature =
        adminKey.sign(
            new CommitteeChange(1, 0, seats, List.of()).createSignedBytes(CONSORTIUM.getChainId()));
    var change =
        new CommitteeChange(
            1,
            0,
            seats,
            IntStream.range(0, 7).mapToObj(bank -> new AdminSignature(bank, signature)).toList());
    EpochHistory history = createHistory(0);
    for (CommitteeChange next : Arrays.asList(null, change)) {
      var decision =
          new Decision(
              List.of(),
              List.of(),
              next,
              ROOT.getHeader(),
              List.of(),
              Collections.nCopies(7, adminKey.getPublicKey()));
      history =
          history.appendRecord(
              CONSORTIUM.createRecord(
                  history.getEpoch(), decision, SUPERMAJORITY, Keys::getReplicaKey, null));
    }
    return history;
  }

  private static Document createReversalDocument(Receipt current, int index, EpochHistory history) {
    ReversalProof reversal = createReversal(index, current);
    return ReversalDocument.of(
        new ReversalProof(
            reversal.displacedReceipt(),
            reversal.displacement(),
            List.of(EQUIVOCATION, LATER_PROOF),
            current),
        history);
  }

  private static Receipt createConfirmedReceipt(ChainBlock block, BankSet signers) {
    return block.createReceipt(
        0, block, CONSORTIUM.createCertificate(block.getConfirmation(), signers));
  }

  private static Proof createLaterProof() {
    Statement first = EPOCH_2_BLOCK.getCommit();
    Statement second = REPLAY.appendEntries(2, 1).getCommit();
    return new Proof(
        first,
        second,
        null,
        IntStream.of(3, 4, 5)
            .mapToObj(bank -> CONSORTIUM.createCulprit(first, second, getLatestKey(bank)))
            .toList());
  }

  private static JsonNode formatForgery(Forgery forgery) {
    ObjectNode line =
        JsonNodeFactory.instance
            .objectNode()
            .put("has_anchor", forgery.anchor.getEpoch() > 0)
            .set("document", forgery.json);
    Verdict verdict = forgery.verdict;
    if (verdict == null) {
      return line.putNull("claims");
    }
    return line.set("claims", RecordMapper.toJson(verdict).without("findings"));
  }
}

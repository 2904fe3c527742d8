package org.zinnia.protocol.vectors;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.EPOCH_3_BLOCK;
import static org.zinnia.protocol.fixture.FourEpochs.createHistory;
import static org.zinnia.protocol.fixture.FourEpochs.getLatestKey;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Document;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.GenesisDocument;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.document.ReversalDocument;
import org.zinnia.protocol.document.SeatDocument;
import org.zinnia.protocol.document.TrustAnchorDocument;
import org.zinnia.protocol.document.UnusedSequenceDocument;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.Keys;
import org.zinnia.protocol.fixture.UnusedSequences;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import tools.jackson.databind.node.ObjectNode;

/** A forged document is invalid, or all that its verdict says is true of the real history. */
class ForgedDocumentTest {
  private static final List<BlockHeader> REAL_HEADERS =
      Stream.iterate(EPOCH_3_BLOCK, Objects::nonNull, ChainBlock::parent)
          .map(ChainBlock::getHeader)
          .toList();

  private final Set<String> checkedClaims = new HashSet<>();

  @ParameterizedTest(name = "hasClosedKeys={0}")
  @ValueSource(booleans = {false, true})
  void makesNoFalseClaimAboutAReceiptOrAProof(boolean hasClosedKeys) {
    Forgeries.generateForgeries(new Random(Long.getLong("zinnia.forgerySeed", 2)), hasClosedKeys)
        .limit(Integer.getInteger("zinnia.forgeryCount", 1_500))
        .filter(forgery -> forgery.verdict() != null)
        .forEach(
            forgery ->
                assertThat(listFalseClaims(forgery, hasClosedKeys))
                    .as("%s", forgery.json())
                    .isEmpty());

    assertThat(checkedClaims)
        .contains(
            "finality", "disposition", "displacement", "cause", "culprit", "unused", "unusable");
  }

  @Test
  void changesNothingThatIsSignedInAnyOtherDocument() throws IOException {
    Path fixtures = Path.of("src/test/resources/fixtures/format-1");
    List<Document> originals = new ArrayList<>();
    for (String name :
        List.of(
            "genesis",
            "member",
            "seat",
            "change-seats",
            "waive-supermajority",
            "open-funding-account")) {
      originals.add(Documents.read(fixtures.resolve(name + ".json")));
    }

    checkMixes(originals, Documents.readAnchor(fixtures.resolve("genesis.json")));
    var approvals =
        TrustAnchorDocument.readFile(Path.of("../test-vectors/genesis.json")).approvals();
    checkMixes(
        IntStream.rangeClosed(0, Forgeries.NEWEST_EPOCH)
            .<Document>mapToObj(epoch -> TrustAnchorDocument.of(createHistory(epoch), approvals))
            .toList(),
        createHistory(0));
  }

  private static void checkMixes(List<Document> originals, EpochHistory anchor) {
    var mixer =
        new DocumentMixer(originals.stream().map(Documents::toJson).toList(), new Random(2));
    List<Document> changed =
        Stream.generate(mixer::createMix)
            .limit(500)
            .flatMap(json -> Stream.ofNullable(parseIfValid(json, anchor)))
            .filter(document -> !originals.contains(document))
            .toList();

    assertThat(changed)
        .isNotEmpty()
        .allSatisfy(
            document ->
                assertThat(originals).anyMatch(original -> isImpliedBy(document, original)));
  }

  private static Document parseIfValid(ObjectNode json, EpochHistory anchor) {
    try {
      Document document = Forgeries.parseDocument(json);
      Documents.verify(document, anchor);
      return document;
    } catch (InvalidDataException _) {
      return null;
    }
  }

  private static boolean isImpliedBy(Document document, Document original) {
    return switch (document) {
      case GenesisDocument genesis when original instanceof GenesisDocument real ->
          genesis.genesis().equals(real.genesis())
              && real.approvals().containsAll(genesis.approvals());
      case ProposalDocument proposal when original instanceof ProposalDocument real ->
          proposal.approvals().isEmpty()
              || (proposal.computeId().equals(real.computeId())
                  && real.approvals().containsAll(proposal.approvals()));
      // The verdict of a seat file without a signature marks its other fields as unconfirmed.
      case SeatDocument seat when original instanceof SeatDocument real ->
          seat.signature() == null
              && seat.bank() == real.bank()
              && seat.epoch() == real.epoch()
              && seat.occupant().checkpoint().equals(real.occupant().checkpoint())
              && seat.occupant()
                  .identity()
                  .replicaKey()
                  .equals(real.occupant().identity().replicaKey());
      case TrustAnchorDocument anchor when original instanceof TrustAnchorDocument real ->
          anchor.computeFingerprint().equals(real.computeFingerprint())
              && anchor.addresses().equals(real.addresses());
      default -> false;
    };
  }

  private List<String> listFalseClaims(Forgeries.Forgery forgery, boolean hasClosedKeys) {
    Verdict verdict = forgery.verdict();
    Map<String, Boolean> claims = new TreeMap<>();
    for (Culprit culprit : verdict.culprits().confirmed()) {
      claims.merge("culprit", isRealCulprit(culprit), Boolean::logicalAnd);
    }
    if (hasClosedKeys && !knowsNewestEpoch(forgery)) {
      // The stated limit: without a newer anchor, the keys of a closed epoch decide the history.
      claims.put(
          "assumption",
          forgery.document() instanceof EvidenceDocument
              || verdict.findings().getLast().contains("newer trust anchor"));
    } else {
      addHistoryClaims(forgery, claims);
    }
    checkedClaims.addAll(claims.keySet());
    return claims.keySet().stream().filter(claim -> !claims.get(claim)).toList();
  }

  private static void addHistoryClaims(Forgeries.Forgery forgery, Map<String, Boolean> claims) {
    Verdict verdict = forgery.verdict();
    Receipt receipt =
        forgery.document() instanceof ReceiptDocument document ? document.receipt() : null;
    if (forgery.document() instanceof ReversalDocument(_, _, ReversalProof reversal, _, _)) {
      receipt = reversal.current();
      claims.put("displacement", !isReal(reversal.displacedReceipt()));
      claims.put(
          "cause",
          verdict.culprits().confirmed().stream()
              .map(Culprit::bank)
              .toList()
              .equals(reversal.displacedReceipt().getEpoch() == 0 ? List.of(0, 1, 2) : List.of()));
      if (verdict.disposition() != null) {
        claims.put("disposition", isReal(receipt));
      }
    }
    if (forgery.document() instanceof UnusedSequenceDocument unused
        && verdict.sequenceStatus() != UnusedSequenceDocument.Status.UNCONFIRMED) {
      claims.put(
          "unused",
          REAL_HEADERS.contains(unused.header()) && !UnusedSequences.isUsed(unused.sequence()));
      if (verdict.sequenceStatus() == UnusedSequenceDocument.Status.UNUSABLE) {
        claims.put("unusable", unused.gatewayId() == UnusedSequences.REVOKED_GATEWAY);
      }
    }
    if (verdict.finality() == BlockVerdict.FINAL
        || (verdict.finality() == BlockVerdict.SAVED && knowsNewestEpoch(forgery))) {
      claims.put("finality", isReal(receipt));
    }
  }

  private static boolean knowsNewestEpoch(Forgeries.Forgery forgery) {
    return Math.max(forgery.anchor().getEpoch(), forgery.document().epochRecords().size())
        == Forgeries.NEWEST_EPOCH;
  }

  private static boolean isReal(Receipt receipt) {
    return REAL_HEADERS.contains(receipt.blockProof().header());
  }

  private static boolean isRealCulprit(Culprit culprit) {
    int bank = culprit.bank();
    return bank < 6
        && culprit
            .key()
            .equals((bank < 3 ? Keys.getReplicaKey(bank) : getLatestKey(bank)).getPublicKey());
  }
}

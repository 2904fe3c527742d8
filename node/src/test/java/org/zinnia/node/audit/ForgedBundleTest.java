package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.history.audit.BundleExporter;
import org.zinnia.history.audit.BundleFile.FrameType;
import org.zinnia.history.audit.BundleManifest;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/**
 * A forged bundle is invalid, or all that its verdict confirms is true. The forger has every
 * replica key of the closed epoch.
 */
@Timeout(240)
class ForgedBundleTest {
  private static final Pattern SUMMARY_ERROR =
      Pattern.compile("the summary's (\\w+) is .*, but the blocks give (.*)");
  private static final String CONSERVATION_FINDING = "the same total as in the genesis";

  @TempDir static Path directory;
  private static TestNetwork network;
  private static StoredChain chain;
  private static byte[] exported;
  private static IncidentSummary realSummary;

  @BeforeAll
  static void exportBundle() throws IOException {
    try (var cluster = RecoveredCluster.start(directory)) {
      network = cluster.network;
      // Closing epoch 1 takes a winner above the first block after the replay.
      long height = cluster.getHost(0).getStore().getCommittedTip().height() + 1;
      cluster.submitEntry(0, RecoveredCluster.createTransfer(9, "1:0", "0:0", 1));
      TestNetwork.waitUntil(
          "a later block",
          () -> cluster.getHost(0).getHead().checkpoint().snapshot().getHeight() > height);
      cluster.stopNode(0);
      chain = StoredChain.open(cluster.readConfig(0).dataDirectory(), null, network.genesis());
    }
    var output = new ByteArrayOutputStream();
    realSummary = new BundleExporter(chain, 0).writeBundle(output, _ -> {}).summary();
    exported = output.toByteArray();
  }

  @AfterAll
  static void closeChain() throws IOException {
    chain.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMIT", "CONFIRM"})
  void rejectsABundleThatEndsWithABlockOfTheClosedEpoch(StatementKind kind) throws IOException {
    var bundle = new EditableBundle(exported);
    replaceReplay(bundle, createEmptyChild(0), kind);

    assertThatThrownBy(() -> verifyWithMatchingSummary(bundle, 0))
        .hasMessageContaining("is not in the history");
  }

  @Test
  void confirmsNoFigureOnceTheEpochOfTheLastBlockIsClosed() throws IOException {
    var bundle = new EditableBundle(exported);
    replaceReplay(bundle, createEmptyChild(1), StatementKind.CONFIRM);

    var result = verifyWithMatchingSummary(bundle, 2);

    assertThat(result.manifest().summary().revertedCount()).isEqualTo(6);
    assertThat(result.isConfirmed()).isFalse();
    bundle.manifest.set("end_path", toJson(findEndPath()));
    assertThatThrownBy(() -> verifyWithMatchingSummary(bundle, 2))
        .hasMessageContaining("history path");
  }

  @Test
  void aPathToTheWinnerKeepsTheLastBlockFinal() throws IOException {
    var bundle = new EditableBundle(exported);
    assertThat(verifyWithMatchingSummary(bundle, 2).finality())
        .isEqualTo(BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH);
    var output = new ByteArrayOutputStream();
    new BundleExporter(new StoredChain(chain.store(), closeEpochOne(), closeEpochOne()), 0)
        .writeBundle(output, _ -> {});

    var result = verifyWithMatchingSummary(new EditableBundle(output.toByteArray()), 2);

    assertThat(result.manifest().endPath()).isEqualTo(findEndPath());
    assertThat(result.isConfirmed()).isTrue();

    assertThat(result.finality()).isEqualTo(BlockVerdict.FINAL);
    assertThat(result.findings()).noneMatch(line -> line.contains(CONSERVATION_FINDING));
  }

  @Test
  void reportsNoConservationCheckIfTheExporterRemovedTheCheckpoint() throws IOException {
    var bundle = new EditableBundle(exported);
    removeState(bundle);

    assertThat(verifyWithMatchingSummary(bundle, 0).findings())
        .noneMatch(line -> line.contains(CONSERVATION_FINDING))
        .anyMatch(line -> line.contains("is not checked"));
  }

  @Test
  void marksADisplacedBlockThatTheEpochRecordDoesNotList() throws IOException {
    var bundle = new EditableBundle(exported);
    assertThat(verifyWithMatchingSummary(bundle, 1).coverage().unlisted()).isEmpty();
    BlockHeader invented = createEmptyChild(0);
    bundle.getFrames(FrameType.DISPLACED_BLOCK).add(encodeEmptyBlock(invented));
    bundle
        .getArray("/commit_certificates")
        .add(RecordMapper.toJson(signBlock(invented, StatementKind.COMMIT)));

    assertThat(verifyWithMatchingSummary(bundle, 1).findings())
        .anyMatch(
            line -> line.startsWith("Unconfirmed: the displaced heights " + invented.height()));
  }

  @Test
  void namesNoCulpritOfALaterEpoch() throws IOException {
    var bundle = new EditableBundle(exported);
    addLaterProof(bundle);

    assertThat(verifyWithMatchingSummary(bundle, 0).culprits())
        .map(Culprit::bank)
        .containsExactly(2, 3);
  }

  @Test
  void confirmsNothingFalseAfterRandomChanges() throws IOException {
    var random = new Random(Long.getLong("zinnia.forgerySeed", 2));
    int validCount = 0;
    for (int run = 0; run < Integer.getInteger("zinnia.forgeryCount", 200); run++) {
      var bundle = new EditableBundle(exported);
      // Without an anchor that closes epoch 1, its keys are the current committee's.
      int anchorEpoch = random.nextInt(3);
      for (int count = 1 + random.nextInt(2); count > 0; count--) {
        changeBundle(bundle, random, anchorEpoch == 2 ? random.nextInt(2) : 0);
      }
      bundle.changeRandomPart(random);
      try {
        checkClaims(verifyWithMatchingSummary(bundle, anchorEpoch), run);
        validCount++;
      } catch (InvalidDataException _) {
        // Invalid is always a right verdict for a forgery.
      }
    }

    assertThat(validCount).isPositive();
  }

  private static void changeBundle(EditableBundle bundle, Random random, int closedEpoch) {
    List<byte[]> frames = bundle.getFrames(FrameType.values()[1 + random.nextInt(3)]);
    switch (random.nextInt(8)) {
      case 0 ->
          replaceReplay(
              bundle,
              createEmptyChild(closedEpoch),
              random.nextBoolean() ? StatementKind.COMMIT : StatementKind.CONFIRM);
      case 1 -> removeState(bundle);
      case 2 -> addLaterProof(bundle);
      case 3 -> bundle.manifest.set("end_path", toJson(findEndPath()));
      case 4 -> frames.removeIf(_ -> random.nextInt(frames.size()) == 0);
      case 5 -> Collections.rotate(frames, 1);
      default -> {}
    }
  }

  private static void checkClaims(BundleVerifier.Result result, int run) {
    assertThat(result.culprits()).as("run %d", run).map(Culprit::bank).containsExactly(2, 3);
    if (result.isConfirmed()) {
      assertThat(result.manifest().summary()).as("run %d", run).isEqualTo(realSummary);
    }
    if (result.findings().stream().anyMatch(line -> line.contains(CONSERVATION_FINDING))) {
      assertThat(result.manifest().checkpoint().getRank().height())
          .isGreaterThanOrEqualTo(realSummary.end().height());
    }
  }

  /** No signature covers the summary, so a forger writes whatever the verifier computes. */
  private static BundleVerifier.Result verifyWithMatchingSummary(
      EditableBundle bundle, int anchorEpoch) throws IOException {
    EpochHistory anchor =
        anchorEpoch == 2 ? closeEpochOne() : chain.history().getPrefix(anchorEpoch);
    while (true) {
      Path scratch = Files.createTempDirectory(directory, "scratch");
      try {
        return BundleVerifier.verifyBundle(
            new ByteArrayInputStream(bundle.encode()), anchor, anchor, scratch, _ -> {}, _ -> {});
      } catch (InvalidDataException exception) {
        Matcher matcher = SUMMARY_ERROR.matcher(exception.getMessage());
        if (!matcher.matches()) {
          throw exception;
        }
        bundle
            .getObject("/summary")
            .set(
                matcher.group(1),
                Documents.parseJson(matcher.group(2).getBytes(StandardCharsets.UTF_8)));
      }
    }
  }

  /** Returns a history in which epoch 1 has ended with the newest stored block. */
  private static EpochHistory closeEpochOne() {
    EpochHistory history = chain.history();
    var decision =
        new Decision(
            List.of(),
            List.of(),
            null,
            getHeader(chain.findCertifiedHeight()),
            List.of(),
            history.getCommittee().getAdminKeys());
    BlockHeader root = BlockHeader.createRoot(history.getChainId(), 1, Instance.EPOCH_CHANGE);
    BlockHeader header = createChild(root, 1, decision.computeDigest(), Digest.ZERO);
    var proof = new BlockProof(header, null, signBlock(header, StatementKind.COMMIT));
    return history.appendRecord(new EpochRecord(decision, proof, List.of(), List.of(), null));
  }

  private static List<Digest> findEndPath() {
    return Merkle.computePath(
        chain.store()::getHistoryNodeOrZero,
        realSummary.end().height(),
        chain.findCertifiedHeight());
  }

  private static void removeState(EditableBundle bundle) {
    bundle.manifest.putNull("checkpoint");
    bundle.getFrames(FrameType.STATE_CHUNK).clear();
  }

  private static void addLaterProof(EditableBundle bundle) {
    Certificate first = signBlock(createEmptyChild(1), StatementKind.COMMIT);
    Certificate second = signBlock(getHeader(first.getRank().height()), StatementKind.COMMIT);
    var culprit =
        new Proof.Culprit(
            network.banks().get(0).replicaKey().getPublicKey(),
            first.getSignature(0),
            second.getSignature(0));
    JsonNode proof =
        RecordMapper.toJson(
            new Proof(first.statement(), second.statement(), null, List.of(culprit)));
    bundle.getArray("/epoch_records/0/counted_proofs").add(proof);
    bundle.getArray("/proofs").add(proof);
  }

  /** Replaces the replay by {@code end}, with a certificate of all seats of its epoch. */
  private static void replaceReplay(EditableBundle bundle, BlockHeader end, StatementKind kind) {
    List<byte[]> frames = bundle.getFrames(FrameType.SURVIVING_BLOCK);
    frames.removeIf(
        frame -> ByteReader.decode(frame, FullBlock::read).getHeader().height() >= end.height());
    frames.add(encodeEmptyBlock(end));
    bundle.manifest.set(
        "end_proof", RecordMapper.toJson(new BlockProof(end, null, signBlock(end, kind))));
    ArrayNode anchors = bundle.getArray("/anchors");
    for (int index = 0; index < anchors.size(); index++) {
      BlockHeader header =
          RecordMapper.fromJson(anchors.get(index).get("header"), BlockHeader.class);
      List<Digest> path =
          Merkle.computePath(chain.store()::getHistoryNodeOrZero, header.height(), end.height());
      anchors.set(index, RecordMapper.toJson(new BundleManifest.Anchor(header, path)));
    }
  }

  private static byte[] encodeEmptyBlock(BlockHeader header) {
    return new FullBlock(new Block(header, EntryPayload.EMPTY, null), List.of()).encode();
  }

  private static Certificate signBlock(BlockHeader header, StatementKind kind) {
    Statement statement =
        kind == StatementKind.COMMIT
            ? Statement.forBlock(kind, header)
            : Statement.forAttestation(header.epoch(), header.computeId(), Digest.ZERO)
                .withKind(kind);
    byte[] message = statement.createSignedBytes(header.chainId());
    return Certificate.of(
        statement,
        chain.history().getCommittee(header.epoch()).getBanks(),
        bank -> network.banks().get(bank).replicaKey().sign(message));
  }

  /** Returns an empty block of {@code epoch} at the height of the first replay block. */
  private static BlockHeader createEmptyChild(int epoch) {
    BlockHeader winner = chain.history().getStartHeader(1);
    return createChild(
        winner,
        epoch,
        EntryPayload.EMPTY.computeDigest(),
        getHeader(winner.height() + 1).historyRoot());
  }

  private static BlockHeader createChild(
      BlockHeader parent, int epoch, Digest payloadDigest, Digest historyRoot) {
    return new BlockHeader(
        parent.chainId(),
        epoch,
        parent.instance(),
        getHeader(chain.history().getStartHeader(1).height() + 1).view(),
        parent.height() + 1,
        parent.computeId().hash(),
        Rank.ZERO,
        Digest.ZERO,
        payloadDigest,
        Merkle.EMPTY_ROOT,
        0,
        historyRoot,
        parent.entryCount(),
        parent.checkpointHeight(),
        parent.isLegacy() ? 0 : BlockHeader.CURRENT_RULES,
        parent.timestampMillis(),
        parent.horizon());
  }

  private static BlockHeader getHeader(long height) {
    return chain.readCommittedBlock(height).getHeader();
  }

  private static ArrayNode toJson(List<Digest> path) {
    ArrayNode array = JsonNodeFactory.instance.arrayNode();
    path.forEach(digest -> array.add(digest.toHex()));
    return array;
  }
}

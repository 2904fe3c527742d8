package org.zinnia.history.branch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

class DisplacedBranchTest implements BlockSource {
  private static final PublicKey KEY = PublicKey.of(new byte[PublicKey.LENGTH]);
  private static final Signature SIGNATURE = Signature.of(new byte[Signature.LENGTH]);

  private final Map<BlockId, FullBlock> blocks = new HashMap<>();
  private final List<BlockId> committed = new ArrayList<>();
  private final Map<Long, Long> entryHeights = new HashMap<>();
  private final List<BlockHeader> displaced = new ArrayList<>();
  private EpochHistory history;

  /**
   * Sequence numbers 0 to 4 are displaced, one in each block. The record certifies the first two.
   */
  @BeforeEach
  void createFork() {
    BlockHeader root = BlockHeader.createRoot(Digest.ZERO, 0, Instance.MAIN);
    committed.add(root.computeId());
    for (long sequence = 0; sequence < 5; sequence++) {
      displaced.add(
          storeBlock(sequence == 0 ? root : displaced.getLast(), 0, sequence, 1, Outcome.APPLIED));
    }
    BlockHeader winner =
        commitBlock(commitBlock(root, 0, 3, 2, Outcome.APPLIED), 0, 0, 1, Outcome.APPLIED);
    commitBlock(
        commitBlock(winner, 1, 1, 1, Outcome.APPLIED),
        1,
        2,
        1,
        Outcome.REJECTED_INSUFFICIENT_FUNDS);
    history =
        closeEpoch(
            winner,
            List.of(
                certifyBlock(displaced.get(0)),
                certifyBlock(displaced.get(1)),
                certifyBlock(winner)));
  }

  @Test
  void publishesOnlyBlocksUnderAKnownCommitCertificate() {
    assertThat(describeEntries(List.of())).containsExactly("0 KEPT", "1 REPLAYED");
  }

  @Test
  void addsEachBlockUnderALateCertificateOnce() {
    var late = Stream.of(0, 2, 4, 3).map(index -> certifyBlock(displaced.get(index))).toList();

    assertThat(
            describeEntries(LateCertificates.decodeDocument(LateCertificates.encodeDocument(late))))
        .containsExactly("0 KEPT", "1 REPLAYED", "2 REVERTED", "3 REVERTED", "4 REVERTED");
  }

  @Test
  void ignoresACertificateWhoseBlocksAreNotStored() {
    blocks.remove(displaced.get(3).computeId());

    assertThat(describeEntries(List.of(certifyBlock(displaced.get(4)))))
        .containsExactly("0 KEPT", "1 REPLAYED");
  }

  @Test
  void doesNotMistakeAnUnreadableBlockForAReversal() {
    blocks.remove(committed.get(3));

    assertThatThrownBy(() -> describeEntries(List.of()))
        .hasMessageContaining("height 3 is not readable");
  }

  @Override
  public FullBlock getBlock(BlockId id) {
    return blocks.get(id);
  }

  @Override
  public BlockHeader getHeader(BlockId id) {
    return blocks.containsKey(id) ? blocks.get(id).getHeader() : null;
  }

  @Override
  public BlockId getCommittedId(long height) {
    return height < committed.size() ? committed.get((int) height) : null;
  }

  private List<String> describeEntries(List<Certificate> lateCertificates) {
    var reader = new ResultReader(this, (_, sequence) -> entryHeights.getOrDefault(sequence, -1L));
    var descriptions = new ArrayList<String>();
    for (var branch : DisplacedBranch.listBranches(history, lateCertificates, this)) {
      for (var id : branch.listOwnBlocks()) {
        DisplacedEntry.visitEntries(
            branch.getEpoch(),
            id,
            reader,
            (_, _) -> true,
            entry ->
                descriptions.add(
                    entry.previous().getContent().sequence() + " " + entry.getDisposition()));
      }
    }
    return descriptions;
  }

  private BlockHeader commitBlock(
      BlockHeader parent, int epoch, long sequence, long amount, Outcome outcome) {
    BlockHeader header = storeBlock(parent, epoch, sequence, amount, outcome);
    committed.add(header.computeId());
    entryHeights.put(sequence, header.height());
    return header;
  }

  private BlockHeader storeBlock(
      BlockHeader parent, int epoch, long sequence, long amount, Outcome outcome) {
    var content =
        new EntryContent(1, sequence, new Operation.Transfer(0, 1, amount, new UUID(0, 0)));
    var batch = Batch.ofLegacyEntries(0, 0, List.of(new Entry(0, content, SIGNATURE)));
    var payload = new EntryPayload(List.of(batch.getDigest()), new byte[] {outcome.getCode()});
    BlockHeader header = createHeader(parent, epoch, payload);
    blocks.put(header.computeId(), new FullBlock(new Block(header, payload, null), List.of(batch)));
    return header;
  }

  private static BlockHeader createHeader(BlockHeader parent, int epoch, Payload payload) {
    return new BlockHeader(
        Digest.ZERO,
        epoch,
        parent.instance(),
        1,
        parent.height() + 1,
        parent.computeId().hash(),
        Rank.ZERO,
        Digest.ZERO,
        payload.computeDigest(),
        Digest.ZERO,
        1,
        Digest.ZERO,
        0,
        0,
        0,
        0,
        null);
  }

  private static Certificate certifyBlock(BlockHeader header) {
    return new Vote(Statement.forBlock(StatementKind.COMMIT, header), 0, SIGNATURE).toCertificate();
  }

  /** The committee has one seat, and every signature is accepted. */
  private static EpochHistory closeEpoch(BlockHeader winner, List<Certificate> reportedTips) {
    var verifier =
        new SignatureVerifier() {
          @Override
          public boolean verify(PublicKey key, byte[] message, Signature signature) {
            return true;
          }

          @Override
          public boolean isValidKey(PublicKey key) {
            return true;
          }
        };
    var genesis =
        new Genesis(
            "test",
            List.of(new Member("Bank", "TESTUS00", KEY, new ReplicaIdentity(KEY, KEY, "", ""))),
            List.of(),
            List.of());
    var reports =
        reportedTips.stream()
            .map(
                tip ->
                    new Report(
                        new Report.Body(0, BankSet.EMPTY, null, tip, null, List.of()),
                        0,
                        SIGNATURE))
            .toList();
    var decision = new Decision(reports, List.of(), null, winner, List.of(), List.of(KEY));
    BlockHeader header =
        createHeader(BlockHeader.createRoot(Digest.ZERO, 0, Instance.EPOCH_CHANGE), 0, decision);
    return new EpochHistory(genesis, verifier)
        .appendRecord(
            new EpochRecord(
                decision,
                new BlockProof(header, null, certifyBlock(header)),
                List.of(),
                List.of(),
                null));
  }
}

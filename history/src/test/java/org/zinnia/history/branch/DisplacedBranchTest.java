package org.zinnia.history.branch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.history.TestChain.SIGNATURE;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.TestChain;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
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
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class DisplacedBranchTest {
  private static final PublicKey KEY = PublicKey.of(new byte[PublicKey.LENGTH]);

  @Parameter boolean hasPaymentIds;
  private final TestChain chain = new TestChain();
  private final List<BlockHeader> displaced = new ArrayList<>();
  private EpochHistory history;

  /** Entries 0 to 4 are displaced, one in each block. The record certifies the first two. */
  @BeforeEach
  void createFork() {
    for (long number = 0; number < 5; number++) {
      BlockHeader parent = number == 0 ? TestChain.ROOT : displaced.getLast();
      displaced.add(
          chain.storeBlock(parent, 0, createContent(1, number, 1), Outcome.APPLIED).getHeader());
    }
    // Another gateway of the bank can send a payment id, but has its own sequence numbers.
    int gatewayId = hasPaymentIds ? 2 : 1;
    chain.commitBlock(0, createContent(gatewayId, 3, 2), Outcome.APPLIED);
    BlockHeader winner = chain.commitBlock(0, createContent(gatewayId, 0, 1), Outcome.APPLIED);
    chain.commitBlock(1, createContent(gatewayId, 1, 1), Outcome.APPLIED);
    chain.commitBlock(1, createContent(gatewayId, 2, 1), Outcome.REJECTED_INSUFFICIENT_FUNDS);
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
    chain.blocks.remove(displaced.get(3).computeId());

    assertThat(describeEntries(List.of(certifyBlock(displaced.get(4)))))
        .containsExactly("0 KEPT", "1 REPLAYED");
  }

  @Test
  void doesNotMistakeAnUnreadableBlockForAReversal() {
    chain.blocks.remove(chain.committedIds.get(3));

    assertThatThrownBy(() -> describeEntries(List.of()))
        .hasMessageContaining("height 3 is not readable");
  }

  private List<String> describeEntries(List<Certificate> lateCertificates) {
    var store = chain.createStore();
    var descriptions = new ArrayList<String>();
    for (var branch : DisplacedBranch.listBranches(history, lateCertificates, store)) {
      for (var id : branch.listOwnBlocks()) {
        DisplacedEntry.visitEntries(
            branch.getEpoch(),
            id,
            SurvivingResults.createBounded(new ResultReader(store), branch, 4),
            (_, _) -> true,
            entry ->
                descriptions.add(
                    entry.previous().getContent().id().low() + " " + entry.getDisposition()));
      }
    }
    return descriptions;
  }

  private EntryContent createContent(int gatewayId, long number, long amount) {
    return new EntryContent(
        gatewayId,
        new EntryId(hasPaymentIds ? 1 : 0, number),
        new Operation.Transfer(0, 1, amount, new UUID(0, 0)));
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
        TestChain.createHeader(
            BlockHeader.createRoot(Digest.ZERO, 0, Instance.EPOCH_CHANGE), 0, decision, 0, null);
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

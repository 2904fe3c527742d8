package org.zinnia.protocol.document;

import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.receipt.Receipt;

/** Four banks, of which 1 and 2 certified two blocks at height 1, and the epoch that followed. */
final class RecoveredFork {
  final List<SoftwareSigningKey> keys =
      Stream.generate(SoftwareSigningKey::generate).limit(4).toList();
  final SoftwareSigningKey adminKey = SoftwareSigningKey.generate();
  final Genesis genesis =
      new Genesis(
          "Zürich \"test\"",
          keys.stream()
              .map(
                  key ->
                      new Member(
                          "Bank",
                          "TESTUS00",
                          adminKey.getPublicKey(),
                          new ReplicaIdentity(
                              key.getPublicKey(), key.getPublicKey(), "a:1", "a:2")))
              .toList(),
          List.of(new Genesis.Gateway(Ids.createGatewayId(3, 1), adminKey.getPublicKey())),
          List.of(
              new Genesis.AccountRange(
                  Ids.createAccountId(3, 7), 2, Currency.parseCode("EUR"), Long.MAX_VALUE, 0)));
  final Digest chainId = genesis.computeChainId();
  final EntryContent content =
      new EntryContent(
          Ids.createGatewayId(3, 1),
          5,
          new Operation.Transfer(
              Ids.createAccountId(3, 7),
              Ids.createAccountId(3, 8),
              (1L << 53) + 1,
              new UUID(1, 2)));
  final Receipt displacedReceipt = createReceipt(0, 1, Outcome.APPLIED, BankSet.of(0, 1, 2));
  final Receipt survivingReceipt =
      createReceipt(0, 1, Outcome.REJECTED_INSUFFICIENT_FUNDS, BankSet.of(1, 2, 3));
  final Proof proof =
      createProof(
          displacedReceipt.blockProof().certificate(), survivingReceipt.blockProof().certificate());
  final EpochHistory history =
      new EpochHistory(genesis, LibraryVerifier.INSTANCE).appendRecord(createEpochRecord());
  final Receipt currentReceipt =
      createReceipt(1, 2, Outcome.REJECTED_INSUFFICIENT_FUNDS, BankSet.of(0, 3));

  private Receipt createReceipt(int epoch, long height, Outcome outcome, BankSet signers) {
    Digest resultsRoot = Merkle.computeRoot(content.hashResult(outcome), 0, 2, List.of(chainId));
    return new Receipt(
        content,
        outcome,
        0,
        List.of(chainId),
        certifyBlock(epoch, Instance.MAIN, height, Digest.ZERO, resultsRoot, signers));
  }

  private BlockProof certifyBlock(
      int epoch,
      Instance instance,
      long height,
      Digest payloadDigest,
      Digest resultsRoot,
      BankSet signers) {
    var header =
        new BlockHeader(
            chainId,
            epoch,
            instance,
            1,
            height,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            payloadDigest,
            resultsRoot,
            2,
            Digest.ZERO,
            2,
            0,
            0,
            0,
            null);
    var statement = Statement.forBlock(StatementKind.COMMIT, header);
    return new BlockProof(
        header,
        null,
        Certificate.of(
            statement, signers, bank -> keys.get(bank).sign(statement.createSignedBytes(chainId))));
  }

  private Proof createProof(Certificate first, Certificate second) {
    return new Proof(
        first.statement(),
        second.statement(),
        null,
        Stream.of(1, 2)
            .map(
                bank ->
                    new Proof.Culprit(
                        keys.get(bank).getPublicKey(),
                        first.getSignature(bank),
                        second.getSignature(bank)))
            .toList());
  }

  private EpochRecord createEpochRecord() {
    var body =
        new Report.Body(
            0,
            BankSet.of(1, 2),
            null,
            survivingReceipt.blockProof().certificate(),
            null,
            List.of());
    var report =
        new Report(body, 3, keys.get(3).sign(body.createStatement().createSignedBytes(chainId)));
    var segment =
        new DisplacedSegment(displacedReceipt.blockProof().header().computeId(), 0, 0, true);
    var decision =
        new Decision(
            List.of(report),
            List.of(proof),
            null,
            survivingReceipt.blockProof().header(),
            List.of(segment),
            genesis.createCommittee().getAdminKeys());
    return new EpochRecord(
        decision,
        certifyBlock(
            0, Instance.EPOCH_CHANGE, 1, decision.computeDigest(), Digest.ZERO, BankSet.of(0, 3)),
        List.of(),
        List.of(),
        null);
  }
}

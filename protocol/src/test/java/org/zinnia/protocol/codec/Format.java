package org.zinnia.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.fixture.FourEpochs.CHECKPOINT;
import static org.zinnia.protocol.fixture.FourEpochs.CONSORTIUM;
import static org.zinnia.protocol.fixture.FourEpochs.CULPRITS;
import static org.zinnia.protocol.fixture.FourEpochs.DISPLACED_TIP;
import static org.zinnia.protocol.fixture.FourEpochs.QUORUM;
import static org.zinnia.protocol.fixture.FourEpochs.READMISSION;
import static org.zinnia.protocol.fixture.FourEpochs.RECORDS;
import static org.zinnia.protocol.fixture.FourEpochs.REPORT;
import static org.zinnia.protocol.fixture.FourEpochs.SURVIVING;
import static org.zinnia.protocol.fixture.FourEpochs.WAIVER;
import static org.zinnia.protocol.fixture.FourEpochs.createReversal;
import static org.zinnia.protocol.fixture.FourEpochs.createSurvivingReceipt;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.fixture.ChainBlock;
import org.zinnia.protocol.fixture.FourEpochs;
import org.zinnia.protocol.fixture.PaymentFork;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** A top-level binary format with a valid sample, its decoder and its verifier. */
record Format<T extends Encodable>(
    T sample, Function<ByteReader, T> decoder, BiConsumer<T, EpochHistory> verifier) {
  private static final ChainBlock BLOCK = SURVIVING;
  private static final Certificate PREPARED =
      CONSORTIUM.createCertificate(CHECKPOINT.getPrepare(), QUORUM);

  /** Formats in which a signature or a hash covers every byte. */
  static List<Format<?>> listAuthenticated() {
    Proof twoHeights =
        CONSORTIUM.createProof(
            BLOCK.getCommit(),
            DISPLACED_TIP.getPrepare(),
            DISPLACED_TIP.createDivergence(3),
            BankSet.of(1));
    return List.of(
        new Format<>(
            PREPARED,
            Certificate::read,
            (certificate, history) ->
                history.getVerifier().verifyCertificate(certificate, history.getCommittee(0))),
        new Format<>(createSurvivingReceipt(1), Receipt::read, Receipt::verify),
        new Format<>(
            FourEpochs.createSavedReceipt(PaymentFork.WINNER, 0, QUORUM),
            Receipt::read,
            Receipt::verify),
        new Format<>(
            twoHeights, Proof::read, (proof, history) -> proof.verify(history.getVerifier())),
        new Format<>(READMISSION, CommitteeChange::read, CommitteeChange::verify),
        new Format<>(WAIVER, Waiver::read, Waiver::verify),
        new Format<>(
            REPORT,
            Report::read,
            (report, history) ->
                report.verify(
                    history,
                    ClosingRule.forRecord(history.getCommittee(0), CULPRITS, List.of(), null))),
        new Format<>(
            RECORDS.get(2), EpochRecord::read, (record, history) -> history.appendRecord(record)),
        new Format<>(createReversal(1, null), ReversalProof::read, ReversalProof::verify));
  }

  static List<Format<?>> listAll() {
    Block block = BLOCK.block().block();
    FullBlock fullBlock =
        new FullBlock(
            new Block(block.header(), block.payload(), PREPARED), BLOCK.block().batches());
    List<Format<?>> formats = new ArrayList<>(listAuthenticated());
    formats.add(new Format<>(fullBlock, FullBlock::read, (value, _) -> value.verifyStructure()));
    formats.add(
        new Format<>(
            RECORDS.get(0),
            EpochRecord::read,
            (record, history) -> history.verifyClosingRule(record)));
    formats.add(
        new Format<>(
            CONSORTIUM.getHistory().getGenesis(),
            Genesis::read,
            (genesis, _) -> genesis.createCommittee()));
    formats.add(
        new Format<>(fullBlock.batches().getFirst().getEntry(0), Entry::read, (_, _) -> {}));
    formats.add(
        new Format<>(
            MerkleFrontier.EMPTY.appendLeaf(Digest.ZERO),
            MerkleFrontier::read,
            (frontier, _) -> frontier.computeRoot()));
    formats.add(createAccountProofFormat());
    Batch batch = PaymentFork.WINNER.block().batches().getFirst();
    formats.add(new Format<>(batch, Batch::read, (value, _) -> value.getGroup(0)));
    formats.add(
        new Format<>(
            PaymentFork.createUnsignedBatch(), Batch::read, (value, _) -> value.getGroup(0)));
    formats.add(new Format<>(batch.getGroup(0), Group::read, (_, _) -> {}));
    return formats;
  }

  T decodeBytes(byte[] bytes) {
    return ByteReader.decode(bytes, decoder);
  }

  void verifyBytes(byte[] bytes, EpochHistory history) {
    verifier.accept(decodeBytes(bytes), history);
  }

  /** Fails on any exception other than {@link InvalidDataException}, or on a second encoding. */
  void checkInput(byte[] bytes, EpochHistory history) {
    try {
      T value = decodeBytes(bytes);
      assertThat(value.encode()).isEqualTo(bytes);
      verifier.accept(value, history);
    } catch (InvalidDataException exception) {
      assertThat(exception.getMessage()).isNotBlank();
    }
  }

  @Override
  public String toString() {
    return sample.getClass().getSimpleName();
  }

  private static Format<AccountProof> createAccountProofFormat() {
    long[] balances = new long[AccountProof.Page.SIZE];
    balances[1] = 500;
    var page =
        new AccountProof.Page(
            0,
            List.of(
                new AccountProof.Run(2, Currency.parseCode("EUR"), 0),
                new AccountProof.Run(510, 0, 0)),
            balances);
    Digest stateRoot = Merkle.hashNode(Digest.ZERO, Merkle.hashLeaf(page.encode()));
    return new Format<>(
        new AccountProof(1, page, 1, 2, List.of(Digest.ZERO)),
        AccountProof::read,
        (proof, _) -> proof.verify(stateRoot));
  }
}

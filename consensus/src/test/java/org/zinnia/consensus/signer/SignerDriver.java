package org.zinnia.consensus.signer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;

/** A signer of epoch 0 with its storage, its blocks and everything that it has released. */
final class SignerDriver {
  /** With one seat, a last block leads to the next view, which keeps the numbers small. */
  static final int SEAT_COUNT = 1;

  static final int BANK = 2;
  static final SigningKey KEY =
      SoftwareSigningKey.fromSeed(new byte[SoftwareSigningKey.SEED_LENGTH]);

  final BlockTree tree = new BlockTree();
  final ManualStorage storage = new ManualStorage();
  final List<Vote> votes = new ArrayList<>();
  final List<Report> reports = new ArrayList<>();
  Signer signer;

  SignerDriver() {
    restart();
  }

  /** Loses everything that is not durable. */
  void restart() {
    start(storage.loadState());
  }

  void start(@Nullable SignerState state) {
    storage.discardSync();
    signer = new Signer(BlockTree.CHAIN_ID, state, storage);
    signer.setKey(Instance.MAIN, BANK, KEY);
    signer.setKey(Instance.EPOCH_CHANGE, BANK, KEY);
  }

  void sync() {
    signer.flush(0);
    if (storage.isSyncing()) {
      storage.completeSync();
    }
  }

  void enterView(Instance instance, long view) {
    Statement timeout = Statement.forTimeout(0, instance, view - SEAT_COUNT - 1);
    signer.enterView(BlockTree.verifyStatement(timeout), SEAT_COUNT);
  }

  void enterView(long view) {
    enterView(Instance.MAIN, view);
  }

  SignResult signPrepare(BlockHeader header) {
    BlockHeader justify = tree.getJustifyBlock(header);
    return signer.signPrepare(
        header, justify.height() == 0 ? null : BlockTree.createPrepared(justify), tree, votes::add);
  }

  SignResult signCommit(BlockHeader header) {
    return signer.signCommit(BlockTree.verifyPrepared(header), tree, votes::add);
  }

  SignResult signTimeout(long view) {
    return signer.signTimeout(0, Instance.MAIN, view, votes::add);
  }

  SignResult signAttestation(BlockHeader header) {
    return signAttestation(header, header);
  }

  SignResult signAttestation(BlockHeader header, BlockHeader committed) {
    return signer.signAttestation(
        header.computeId(), Digest.ZERO, BlockTree.verifyCommitted(committed), tree, votes::add);
  }

  SignResult signConfirmation(BlockHeader header) {
    return signer.signConfirmation(
        BlockTree.verifyStatement(createAttestation(header)), votes::add);
  }

  SignResult signReport(BankSet culprits) {
    return signer.signReport(0, culprits, null, null, tree, reports::add);
  }

  Report.Body releaseReport() {
    assertThat(signReport(BankSet.EMPTY)).isEqualTo(new SignResult.Signed());
    sync();
    return reports.getLast().body();
  }

  static Statement createAttestation(BlockHeader header) {
    return Statement.forAttestation(header.epoch(), header.computeId(), Digest.ZERO);
  }
}

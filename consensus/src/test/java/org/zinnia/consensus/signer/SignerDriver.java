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
    signer.flush();
    if (storage.isSyncing()) {
      storage.completeSync();
    }
  }

  void enterView(Instance instance, long view) {
    signer.enterView(BlockTree.createCertificate(Statement.forTimeout(0, instance, view - 1)));
  }

  void enterView(long view) {
    enterView(Instance.MAIN, view);
  }

  boolean signPrepare(BlockHeader header) {
    return signer.signPrepare(header, tree, votes::add);
  }

  boolean signCommit(BlockHeader header) {
    return signer.signCommit(BlockTree.createPrepared(header), tree, votes::add);
  }

  boolean signTimeout(long view) {
    return signer.signTimeout(0, Instance.MAIN, view, votes::add);
  }

  boolean signAttestation(BlockHeader header) {
    return signer.signAttestation(createAttestation(header), votes::add);
  }

  boolean signConfirmation(BlockHeader header) {
    return signer.signConfirmation(
        BlockTree.createCertificate(createAttestation(header)), votes::add);
  }

  boolean signReport(BankSet culprits) {
    return signer.signReport(0, culprits, null, null, reports::add);
  }

  Report.Body releaseReport() {
    assertThat(signReport(BankSet.EMPTY)).isTrue();
    sync();
    return reports.getLast().body();
  }

  static Statement createAttestation(BlockHeader header) {
    return Statement.forAttestation(header.epoch(), header.computeId(), Digest.ZERO);
  }
}

package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.FormatFixtureGenerator.FUNDING_ACCOUNT_ID;
import static org.zinnia.node.audit.FormatFixtureGenerator.GATEWAY_ID;
import static org.zinnia.node.audit.FormatFixtureGenerator.LIMITED_GATEWAY_ID;
import static org.zinnia.node.audit.FormatFixtureGenerator.LIMITS;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.history.audit.BundleExporter;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.ChainChecker;
import org.zinnia.history.audit.LogVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.history.incident.Timeline;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.FixtureArchives;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.receipt.BankControls.GatewayControl;
import org.zinnia.storage.Backup;
import org.zinnia.storage.FileChainStore;
import org.zinnia.storage.RecoveryReport;
import org.zinnia.storage.signer.FileSignerStore;

/**
 * Opens the files that released format versions wrote for bank 0 of a {@link RecoveredCluster}.
 * Never change an archive; add one with {@link FormatFixtureGenerator} for each new version. The
 * exports archive holds the output of {@code backup create} and {@code incident export} for its
 * data. Version 2 also has content-only blocks, each kind of ledger control, and a second epoch
 * change, which adds a bank and resets an admin key. Version 3 has the same under rule version 3,
 * and a claim. Version 4 has payment ids, their index and a changed retention.
 */
@ParameterizedClass
@ValueSource(ints = {1, 2, 3, 4})
class FormatFixtureTest {
  private static final int CLAIM_TOKEN = 5;

  @Parameter int version;
  @TempDir Path directory;
  private Genesis genesis;

  @BeforeEach
  void extractReplica() throws IOException {
    extractArchive("");
    genesis = Documents.readGenesis(directory.resolve("genesis.json"));
  }

  private void extractArchive(String suffix) throws IOException {
    FixtureArchives.extractArchive("format-" + version + suffix, directory);
  }

  @Test
  void loadsAReplicaWithItsBalancesAndReceipts() throws IOException {
    var genesisHistory = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
    try (var store = FileChainStore.open(directory.resolve("data"), genesis.computeChainId())) {
      assertThat(store.getRecoveryReport()).isEqualTo(new RecoveryReport(0, null));
      assertThat(store.loadSnapshot()).isNotNull();

      var environment = new IsolatedEnvironment();
      environment.signerState = loadSignerState();
      var replica =
          new Replica(
              new ReplicaSetup(
                  ReplicaConfig.DEFAULT,
                  TrustState.of(genesisHistory),
                  genesis.members().getFirst().replica().transportKey(),
                  List.of(),
                  environment.signerState,
                  store,
                  environment,
                  new ReplicaListener() {}));
      replica.runTasks();

      assertThat(SignerState.isFirstFormat(environment.signerState)).isFalse();
      assertThat(ByteReader.decode(environment.signerState, SignerState::read).committed())
          .isNotNull()
          .satisfies(
              certificate -> {
                // A conversion starts from the stored certificate.
                if (version == 1) {
                  assertThat(certificate).isEqualTo(replica.getHead().commitCertificate());
                }
              });
      assertThat(replica.getStatus().epoch()).isEqualTo(getExpectedEpoch());
      assertThat(replica.getStatus().provenFaulty()).isEqualTo(BankSet.of(2, 3));
      assertThat(replica.readAccount(Ids.createAccountId(0, 0)).account().balance())
          .isEqualTo(199_987);
      EntryId id = version < 4 ? EntryId.ofSequence(3) : TestNetwork.createPaymentId(3);
      assertThat(
              new ChainReader(store, replica.getHead())
                  .findReceipt(EntryKey.of(GATEWAY_ID, id))
                  .outcome())
          .isEqualTo(Outcome.REJECTED_INSUFFICIENT_FUNDS);
      assertThat(store.getMetrics().getCorruptionCount()).isZero();
    }
  }

  @Test
  void loadsTheLedgerControlsUnderTheirCertifiedRoot() throws IOException {
    try (var store = FileChainStore.openReadOnly(directory.resolve("data"))) {
      assertThat(store.loadSnapshot().hasCertifiedRoot()).isTrue();
      var snapshot = store.loadSnapshot().snapshot();
      boolean hasControls = version > 1;

      assertThat(snapshot.getControls(1).getLimits(LIMITED_GATEWAY_ID))
          .isEqualTo(hasControls ? LIMITS : GatewayLimits.UNRESTRICTED);
      assertThat(
              snapshot.getControls(1).gateways().stream()
                  .mapToLong(GatewayControl::periodAmount)
                  .sum())
          .isEqualTo(hasControls ? 40 : 0);
      assertThat(snapshot.getControls(1).resetCount()).isEqualTo(hasControls ? 1 : 0);
      assertThat(snapshot.getControls(2).approvals()).hasSize(hasControls ? 1 : 0);
      assertThat(snapshot.getControls(3).isSuspended()).isEqualTo(hasControls);
      assertThat(snapshot.getAccount(FUNDING_ACCOUNT_ID).creditLimit())
          .isEqualTo(hasControls ? 9 : 0);
      assertThat(snapshot.createState().getBanks()).hasSize(hasControls ? 5 : 4);
      assertThat(snapshot.createState().hasDeadlines()).isEqualTo(hasControls);
      assertThat(snapshot.getRetention())
          .isEqualTo(version < 4 ? Retention.DEFAULT : FormatFixtureGenerator.RETENTION);
      assertThat(snapshot.isImportComplete(0)).isEqualTo(version >= 4);
      assertThat(snapshot.createState().getGateway(GATEWAY_ID).getClaims().token())
          .isEqualTo(version == 3 ? CLAIM_TOKEN : Claims.NO_TOKEN);
    }
  }

  @Test
  void verifiesTheLogAndBothBranchesOfTheFork() throws IOException {
    var bundle = new ByteArrayOutputStream();
    try (var chain = StoredChain.open(directory.resolve("data"), null, genesis)) {
      LogVerifier.Result log = LogVerifier.verifyLog(chain, _ -> {});
      assertThat(log.epoch()).isEqualTo(getExpectedEpoch());
      assertThat(log.contentOnlyCount() > 0).isEqualTo(version > 1);
      assertThat(Timeline.load(chain.store(), 0).events())
          .map(Timeline.Event::kind)
          .contains(Timeline.Kind.FROZEN, Timeline.Kind.DECIDED);
      new BundleExporter(chain, 0).writeBundle(bundle, _ -> {});
    }

    var result =
        BundleVerifier.verifyBundle(
            new ByteArrayInputStream(bundle.toByteArray()),
            genesis,
            Files.createDirectory(directory.resolve("scratch")),
            _ -> {},
            _ -> {});

    var summary = result.manifest().summary();
    assertThat(List.of(summary.keptCount(), summary.replayedCount(), summary.revertedCount()))
        .containsExactly(1L, 2L, 4L);
    assertThat(result.culprits()).map(Culprit::bank).containsExactly(2, 3);
  }

  @Test
  void verifiesTheExportedBackupAndBundle() throws IOException {
    extractArchive("-exports");

    assertThat(Backup.verify(directory.resolve("backup")).fileCount()).isPositive();
    try (var bundle = Files.newInputStream(directory.resolve("incident.bundle"))) {
      Path scratch = Files.createDirectory(directory.resolve("scratch"));
      assertThat(BundleVerifier.verifyBundle(bundle, genesis, scratch, _ -> {}, _ -> {}).culprits())
          .map(Culprit::bank)
          .containsExactly(2, 3);
    }
  }

  @Test
  void loadsTheSignerStateWithItsLock() throws IOException {
    SignerState state = ByteReader.decode(loadSignerState(), SignerState::read);

    assertThat(state.epoch()).isEqualTo(getExpectedEpoch());
    assertThat(state.isRejoining()).isFalse();
    try (var chain = StoredChain.open(directory.resolve("data"), null, genesis)) {
      ChainChecker.verifyCertificate(state.main().lock(), StatementKind.PREPARE, chain.history());
      assertThat(chain.store().hasBlock(state.main().lock().getBlockId())).isTrue();
    }
  }

  private int getExpectedEpoch() {
    return version == 1 ? 1 : 2;
  }

  private byte[] loadSignerState() throws IOException {
    try (var store = FileSignerStore.open(directory.resolve("signer"))) {
      return store.load();
    }
  }

  /** Has no peers, a constant time and no background work. */
  private static final class IsolatedEnvironment implements Environment {
    byte[] signerState;

    @Override
    public void saveTrustState(TrustState trust) {}

    @Override
    public long getTimeMillis() {
      return 0;
    }

    @Override
    public long getWallClockMillis() {
      return 0;
    }

    @Override
    public long createNonce() {
      return 1;
    }

    @Override
    public void send(List<PublicKey> peers, Message message) {}

    @Override
    public void syncStorage(byte[] nextSignerState, Runnable onDurable) {
      signerState = nextSignerState;
    }

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {}
  }
}

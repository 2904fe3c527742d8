package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.history.branch.BranchRegistry;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.branch.LateCertificateRecorder;
import org.zinnia.history.feed.FeedBatch;
import org.zinnia.history.feed.FeedCursor;
import org.zinnia.history.feed.FeedFilter;
import org.zinnia.history.feed.FeedReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** The saved feed of bank 1, which {@link HiddenLock#TRANSFER} credits. */
class FeedRecoveryTest {
  private static final FeedFilter FILTER = new FeedFilter(1, true);
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);

  private final List<FeedBatch> batches = new ArrayList<>();
  private final List<String> refusals = new ArrayList<>();

  /** One honest replica has voted for the block, and only the cursor has its commit certificate. */
  @Test
  void withdrawsACreditWhoseCertificateNoReplicaHolds() {
    var script = new ScriptedCluster(7, BankSet.of(Arrays.copyOfRange(LEADERS, 0, 4)));
    Receipt credit = AbandonedBlockTest.hideReceiptFromEpochChange(script);
    assertThat(script.getDecision(0).displaced()).isEmpty();
    Host host = script.getHost(LEADERS[4]);
    BlockId id = credit.blockProof().header().computeId();
    var position = new FeedCursor.Position(id.height(), id.hash(), 0, credit.blockProof(), id);
    FeedReader feed = host.openFeed(FILTER, new FeedCursor(0, 0, position, Map.of()));

    readUntil(script, host, feed, batch -> batch.state() == FeedBatch.State.CURRENT);

    assertThat(refusals).anyMatch(refusal -> refusal.contains("the replica lacks its branch"));
    assertThat(listWithdrawnContents()).containsExactly(credit.content());
    assertThat(batches).allMatch(batch -> batch.createReceipts().isEmpty());
  }

  @Test
  void deliversAReplayedCreditAgainOnlyAfterWithdrawingIt() {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    FeedCursor cursor = readDisplacedCredit(script);
    assertThat(cursor.position().proof().header().height()).isEqualTo(cursor.position().height());
    assertThat(cursor.position().eventBlock()).isNotNull();
    fork.recoverCluster();
    Host host = script.getHost(TwinFork.WINNER);

    readUntil(
        script, host, host.openFeed(FILTER, cursor), batch -> !batch.createReceipts().isEmpty());

    assertThat(listWithdrawnContents()).containsExactly(HiddenLock.TRANSFER);
    assertThat(batches.getLast().createReceipts().getFirst().blockProof().header().epoch())
        .isEqualTo(1);
  }

  @Test
  void presentsACursorOfTheOtherBranchAsEvidenceOfTheFork() {
    var script = TwinFork.createCluster();
    TwinFork.startFork(script);
    FeedCursor cursor = readDisplacedCredit(script);
    Host host = script.getHost(TwinFork.WINNER);
    script.runUntil(() -> script.getHeight(TwinFork.WINNER) > cursor.position().height() + 2);

    readUntil(
        script, host, host.openFeed(FILTER, cursor), _ -> host.getReplica().getHead().isStale());

    assertThat(batches).extracting(FeedBatch::state).containsOnly(FeedBatch.State.BEHIND);
  }

  /** A replica that has taken a snapshot votes long before it has the displaced blocks. */
  @Test
  void refusesUntilItHoldsTheDisplacedBranch() {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    fork.recoverCluster();
    script.simulation.runFor(3 * ClusterOptions.DEFAULT_CONFIG.checkpointIntervalMillis());
    Host host = script.getHost(TwinFork.WINNER);
    BlockId tip = script.getDecision(0).displaced().getFirst().tip();
    var chain = new FaultyChain(host);
    chain.missingBlock = tip;
    var feed = new FeedReader(chain, new BranchRegistry(chain), FILTER, FeedCursor.createStart(0));
    assertThatThrownBy(() -> feed.readBatch(script.getHead(TwinFork.WINNER)))
        .hasMessageContaining("does not hold the displaced branch");

    chain.missingBlock = null;
    readUntil(script, host, feed, batch -> batch.state() == FeedBatch.State.CURRENT);

    assertThat(batches).flatMap(FeedBatch::createReversals).hasSize(1);
  }

  @Test
  void namesOnlyTheCulpritsOfTheDisplacedBlocksEpoch() {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    fork.recoverCluster();
    script.simulation.runFor(3 * ClusterOptions.DEFAULT_CONFIG.checkpointIntervalMillis());
    Host host = script.getHost(TwinFork.WINNER);
    ChainHead head = script.getHead(TwinFork.WINNER);
    List<Proof> proofs = new ArrayList<>(head.proofs());
    proofs.add(createEquivocationOfEpochOne(script, 3));
    FeedReader feed = host.openFeed(FILTER, FeedCursor.createStart(0));

    FeedBatch batch;
    do {
      batch = feed.readBatch(Records.replaceComponent(head, "proofs", proofs));
    } while (batch.createReversals().isEmpty() && batch.state() == FeedBatch.State.REVERSING);

    assertThat(batch.createReversals().getFirst().proofs()).isEqualTo(head.proofs());
  }

  @Test
  void provesAFinalBlockOfAClosedEpochByAPathToTheWinner() {
    var script = TwinFork.createCluster();
    Receipt receipt = Entries.saveEntry(script, TwinFork.WINNER, HiddenLock.TRANSFER);
    Host host = script.getHost(TwinFork.WINNER);
    script.runUntil(() -> Entries.findReceipt(host, HiddenLock.TRANSFER).blockProof().isFinal());
    TwinFork.startFork(script).recoverCluster();
    EpochHistory history = script.getHead(TwinFork.WINNER).history();

    Receipt current = Entries.findReceipt(host, HiddenLock.TRANSFER);

    assertThat(current.getEpoch()).isZero();
    assertThat(current.verify(history)).isEqualTo(BlockVerdict.FINAL);
    assertThat(history.verifyBlockProof(host.createReader().addWinnerPath(receipt.blockProof())))
        .isEqualTo(BlockVerdict.FINAL);
  }

  @Test
  void storesALateCertificateAgainIfAReloadDroppedTheWrite() {
    var script = new ScriptedCluster(7, BankSet.of(Arrays.copyOfRange(LEADERS, 0, 4)));
    Certificate late =
        AbandonedBlockTest.hideReceiptFromEpochChange(script).blockProof().certificate();
    var chain = new FaultyChain(script.getHost(LEADERS[4]));
    ChainHead head = script.getHead(LEADERS[4]);
    var recorder = new LateCertificateRecorder(head, new BranchRegistry(chain), Runnable::run);
    chain.isReloading = true;
    recorder.onDisplacedCommit(late);
    assertThat(LateCertificates.load(chain.getStore()::getDocument)).doesNotContain(late);

    chain.isReloading = false;
    recorder.onHeadChanged(head);

    assertThat(LateCertificates.load(chain.getStore()::getDocument)).contains(late);
  }

  private FeedCursor readDisplacedCredit(ScriptedCluster script) {
    Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    Host host = script.getHost(TwinFork.DISPLACED);
    FeedReader feed = host.openFeed(FILTER, FeedCursor.createStart(0));
    readUntil(script, host, feed, batch -> !batch.createReceipts().isEmpty());
    batches.clear();
    return feed.getCursor();
  }

  private void readUntil(
      ScriptedCluster script, Host host, FeedReader feed, Predicate<FeedBatch> condition) {
    script.runUntil(
        () -> {
          try {
            batches.add(feed.readBatch(host.getReplica().getHead()));
            return condition.test(batches.getLast());
          } catch (DataUnavailableException exception) {
            refusals.add(exception.getMessage());
            return false;
          }
        });
  }

  private List<EntryContent> listWithdrawnContents() {
    return batches.stream()
        .filter(FeedBatch::withdrawsEvents)
        .flatMap(batch -> batch.createReversals().stream())
        .map(reversal -> reversal.displacedReceipt().content())
        .toList();
  }

  private static Proof createEquivocationOfEpochOne(ScriptedCluster script, int bank) {
    Statement first =
        Statement.forBlock(
            StatementKind.PREPARE, BlockHeader.createRoot(Digest.ZERO, 1, Instance.MAIN));
    Statement second = Records.replaceComponent(first, "blockHash", Digest.ZERO);
    var key = SimulatedConsortium.getReplicaKey(bank);
    Digest chainId = script.cluster.getGenesisHistory().getChainId();
    var culprit =
        new Proof.Culprit(
            key.getPublicKey(),
            key.sign(first.createSignedBytes(chainId)),
            key.sign(second.createSignedBytes(chainId)));
    return new Proof(first, second, null, List.of(culprit));
  }

  private static final class FaultyChain implements ChainSource {
    private final Host host;
    private final ChainStore store;
    boolean isReloading;
    BlockId missingBlock;

    FaultyChain(Host host) {
      this.host = host;
      store =
          com.google.common.reflect.Reflection.newProxy(
              ChainStore.class,
              (proxy, method, arguments) ->
                  method.getName().equals("equals")
                      ? (Object) (proxy == arguments[0])
                      : arguments != null && arguments[0].equals(missingBlock)
                          ? null
                          : method.invoke(host.getDisk(), arguments));
    }

    @Override
    public ChainStore getStore() {
      return store;
    }

    @Override
    public ResultReader getResults() {
      return new ResultReader(getStore());
    }

    @Override
    public CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
      if (isReloading) {
        return CompletableFuture.failedFuture(new IllegalStateException("no replica is loaded"));
      }
      host.callReplica(task);
      return CompletableFuture.completedFuture(true);
    }
  }
}

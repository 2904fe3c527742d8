package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.context.Timeouts;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.Clusters;
import org.zinnia.simulator.adversary.MisbehaviorMode;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.Trace;

class SyncTest {
  private static final BankSet MALICIOUS = BankSet.of(5, 6);
  private static final BankSet TARGET = BankSet.of(0);

  @ParameterizedTest
  @ValueSource(strings = {"ManifestResponse", "ChunkResponse", "HeaderResponse", "BlockResponse"})
  void takesASnapshotAndBackfillsDespiteCorruptAnswers(String messageType) {
    var script = startCluster(Trace.Level.MESSAGES);
    Clusters.setMode(script.simulation, MisbehaviorMode.CORRUPT_SYNC);
    syncAfterRejection(script, messageType);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsAManifestWithAnotherChunkCount(boolean isLonger) {
    var script = startCluster(Trace.Level.MESSAGES);
    script.rewriteMessages(
        MALICIOUS,
        message -> {
          if (message instanceof SyncMessage.ManifestResponse manifest) {
            List<Digest> hashes = new ArrayList<>(manifest.firstPage().chunkHashes());
            Digest last = hashes.removeLast();
            hashes.addAll(Collections.nCopies(isLonger ? 2 : 0, last));
            return Records.replaceComponent(
                manifest, "firstPage", ScriptedCluster.createManifestPage(hashes));
          }
          return message;
        });
    syncAfterRejection(script, "ManifestResponse");
  }

  @Test
  void pausesABackfillWhileTheDiskLacksSpace() {
    var script = startCluster(Trace.Level.MESSAGES);
    script.getHost(0).setSpaceForBackfill(false);
    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntilAll(TARGET, status -> status.lowestHeight() > 0 && status.isWritable());
    long lowestHeight = script.getStatus(0).lowestHeight();

    script.runUnderLoad(20);
    assertThat(script.getStatus(0).lowestHeight()).isEqualTo(lowestHeight);

    script.getHost(0).setSpaceForBackfill(true);
    script.runUntilAll(TARGET, status -> status.lowestHeight() == 0 && status.isSigning());
  }

  @Test
  void repeatsARequestAtOnceIfItsConnectionIsReplaced() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    script.runUnderLoad(10);
    List<Host> sources = new ArrayList<>();
    List<BlockId> requestedIds = new ArrayList<>();
    script.dropMessages(
        (_, receiver, message) ->
            message instanceof SyncMessage.BlockRequest request
                && sources.add(receiver)
                && requestedIds.addAll(request.ids()));
    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntil(() -> !sources.isEmpty());
    var source = sources.getFirst().getTransportKey();
    script.getHost(0).callReplica(replica -> replica.onPeerDisconnected(source));
    script.getHost(0).callReplica(replica -> replica.onPeerConnected(source));
    script.simulation.runFor(
        Timeouts.of(script.cluster.getOptions().config(), 0).getRequestMillis() / 2);

    assertThat(Collections.frequency(requestedIds, requestedIds.getFirst())).isEqualTo(2);
  }

  @Test
  void syncsAlthoughPeersClaimAFalseHeightAndServeNothing() {
    var script = startCluster(Trace.Level.EVENTS);
    var requestCount = new AtomicInteger();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.isMalicious()
              && receiver.getBank() == 0
              && message instanceof GossipMessage.Status) {
            long height = requestCount.get() == 0 ? 1_000_000 : 100;
            Statement claim =
                Statement.forAttestation(0, new BlockId(height, Digest.ZERO), Digest.ZERO)
                    .withKind(StatementKind.CONFIRM);
            Certificate forged = script.simulation.signCertificate(MALICIOUS, claim);
            script.injectMessage(
                sender.getBank(),
                TARGET,
                ScriptedCluster.createStatus(0, List.of(forged), List.of()));
          }
          // Until a malicious peer has been asked, no peer answers.
          return message.getClass().getSimpleName().endsWith("Request")
              && (receiver.isMalicious()
                  ? requestCount.incrementAndGet() > 0
                  : requestCount.get() == 0);
        });
    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntilAll(TARGET, ReplicaStatus::isSigning);

    assertThat(requestCount).hasPositiveValue();
    script.assertNothingIsDisplaced();
  }

  /** The manifest is valid, but no honest peer still holds its state. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void abandonsAnOldManifestWhoseChunksArriveSlowlyOrNever(boolean servesChunks) {
    var script = startCluster(Trace.Level.EVENTS);
    script.runUntilAll(TARGET, status -> status.checkpointHeight() > 150);
    CertifiedSnapshot old = Objects.requireNonNull(script.getHead(5).checkpoint());
    MemoryDisk disk = script.getHost(5).getDisk();
    BlockId id = old.checkpoint().getBlockId();
    var manifest =
        new SyncMessage.ManifestResponse(
            old.checkpoint(),
            Objects.requireNonNull(disk.getBlock(id)),
            MerkleFrontier.load(disk::getHistoryNodeOrZero, id.height()),
            ScriptedCluster.createManifestPage(old.snapshot().getChunkHashes()));
    Digest stateRoot = old.snapshot().getStateRoot();
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > id.height());
    var isAdopted = new AtomicBoolean();
    script.dropMessages(
        (sender, _, message) -> {
          if (message instanceof SyncMessage.ChunkRequest request
              && request.stateRoot().equals(stateRoot)) {
            isAdopted.set(true);
          }
          return !isAdopted.get()
              ? message instanceof SyncMessage.ManifestResponse
              : sender.isMalicious() && message.isBulk();
        });
    script.restartWithDisk(0, new MemoryDisk(null));

    long chunkIntervalMillis = 4_000;
    for (long elapsedMillis = 0; elapsedMillis < 25_000; elapsedMillis += isAdopted.get() ? 5 : 0) {
      assertThat(script.simulation.getTimeMillis()).isLessThan(2 * ScriptedCluster.TIMEOUT_MILLIS);
      script.injectMessage(5, TARGET, manifest);
      if (servesChunks && elapsedMillis % chunkIntervalMillis == 0) {
        int index = (int) (elapsedMillis / chunkIntervalMillis);
        script.injectMessage(
            5,
            TARGET,
            new SyncMessage.ChunkResponse(
                stateRoot, index, List.of(old.snapshot().getChunk(index))));
      }
      script.simulation.runFor(5);
    }

    assertThat(script.getHeight(0)).isGreaterThan(id.height());
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fetchesACorruptBlockAgain(boolean isRestarted) {
    var script = startCluster(Trace.Level.EVENTS);
    Host host = script.getHost(0);
    long height = script.getHeight(0);
    host.getDisk().corruptBlock(script.getStatus(0).committedTip());
    script.runUntil(
        () -> host.getDisk().copyWithSignerState(null).getCommittedId(height + 1) != null);
    assertThat(host.getDisk().getCommittedBlock(height)).isNull();

    if (isRestarted) {
      script.restartBanks(TARGET);
    }

    script.runUntil(() -> host.getDisk().getCommittedBlock(height) != null);
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void fetchesADamagedDisplacedBlockAgain(boolean isReadByPeer) {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    BlockId id =
        Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER)
            .blockProof()
            .header()
            .computeId();
    fork.recoverCluster();
    script.runUntilAll(
        fork.firstSide().union(fork.secondSide()), status -> status.signatureGapHeight() == null);
    MemoryDisk disk = script.getHost(0).getDisk();
    disk.damageRecord(id);
    script.simulation.runFor(3_000);
    assertThat(disk.isIntact(id)).as("before any read").isFalse();

    if (isReadByPeer) {
      script.injectMessage(1, TARGET, new SyncMessage.BlockRequest(Instance.MAIN, List.of(id)));
    } else {
      assertThat(disk.readBlock(id)).isInstanceOf(StoreRead.Unavailable.class);
    }

    script.runUntil(() -> disk.isIntact(id));
  }

  @Test
  void answersAPeerWithNothingIfTheIndexIsUnreadable() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.simulation.runUntilCommitted(10);
    BlockId id = script.getHost(0).getDisk().getCommittedId(2);
    script.getHost(0).getDisk().failIndexReads(id);
    List<Message> answers = new ArrayList<>();
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == 0 && message instanceof SyncMessage && answers.add(message));

    script.injectMessage(1, TARGET, new SyncMessage.BlockRequest(Instance.MAIN, List.of(id)));
    script.injectMessage(1, TARGET, new SyncMessage.HeaderRequest(id, 1));
    script.simulation.runUntilCommitted(5);

    assertThat(answers)
        .containsExactlyInAnyOrder(
            new SyncMessage.BlockResponse(id, List.of()),
            new SyncMessage.HeaderResponse(id, List.of()));
    assertThat(script.getStatus(0).isSigning()).isTrue();
  }

  /** The pushed header always arrives before the requested answer, which has all of them. */
  @Test
  void usesARequestedAnswerThatAShorterOneHasOvertaken() {
    var script = new ScriptedCluster(7, MALICIOUS);
    script.runUntil(() -> script.getHeight(0) > 100);
    MemoryDisk disk = script.getHost(5).getDisk();
    var pushCount = new AtomicInteger();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (receiver.getBank() == 0
              && !sender.isMalicious()
              && message instanceof SyncMessage.HeaderResponse response
              && response.headers().size() > 1) {
            pushCount.incrementAndGet();
            script.injectMessage(
                5,
                TARGET,
                new SyncMessage.HeaderResponse(
                    response.tip(), List.of(disk.getHeader(response.tip()))));
            script
                .cluster
                .getScheduler()
                .scheduleAfter(100, () -> script.injectMessage(sender.getBank(), TARGET, response));
            return true;
          }
          return message instanceof SyncMessage.HeaderResponse && sender.isMalicious();
        });

    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntil(() -> script.getHeight(0) > 100);

    assertThat(pushCount.get()).isBetween(1, 20);
  }

  @Test
  void decidesAlthoughTheReportedBlocksAreCorruptAtOneReplica() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.startInstance(Instance.EPOCH_CHANGE);
    script.runUntilAll(TARGET, ReplicaStatus::isStale);
    BlockId tip = script.getStatus(0).committedTip();
    script.getHost(0).getDisk().corruptBlock(tip);
    script.runUntilWritable(script.getBanks(), 1);

    assertThat(script.getDecision(0).reports())
        .flatMap(report -> report.body().getCertificates())
        .anyMatch(cited -> cited.getBlockId().equals(tip));
    script.assertNothingIsDisplaced();
  }

  @Test
  void followsTheLogAsAnObserverThroughARecovery() {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    Receipt displaced = Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    fork.healFork();
    Host observer =
        script.cluster.addHost(
            0,
            FakeSignatures.createKey("observer").getPublicKey(),
            List.of(),
            new MemoryDisk(null));
    observer.startReplica();
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
    script.simulation.runUntilCommitted(5);

    ReplicaStatus status = observer.getReplica().getStatus();
    assertThat(status.reason()).contains("observer");
    assertThat(status.isSigning()).isFalse();
    assertThat(observer.createReader().findReversalProof(displaced))
        .extracting(ReversalProof::getDisposition)
        .isEqualTo(Disposition.REPLAYED);
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void reportsAWrongBalanceAndExcludesNobody(int divergedCount) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    BankSet diverged = ScriptedCluster.createRange(0, divergedCount);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 0);
    script.dropMessages(
        (_, _, message) -> ScriptedCluster.hasVote(message, vote -> vote.kind().isCheckpoint()));
    script.cluster.getHosts(diverged).forEach(host -> restartWithWrongBalance(script, host, true));
    script.simulation.runUntilCommitted(3);
    long checkpointHeight = script.getStatus(6).checkpointHeight();
    script.removeFilters();
    script.simulation.runFor(15_000);

    boolean isCertifiable = divergedCount == 1;
    assertThat(script.getStatus(6).checkpointHeight() > checkpointHeight).isEqualTo(isCertifiable);
    for (int bank : (isCertifiable ? diverged : script.getBanks()).toArray()) {
      assertThat(script.getStatus(bank).reason()).contains("state root");
    }
    script.assertProvenBanks(BankSet.EMPTY);
    assertThat(script.getStatus(6).epoch()).isZero();
  }

  @Test
  void ignoresASavedSnapshotThatLacksItsCertifiedRoot() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 0);

    restartWithWrongBalance(script, script.getHost(0), false);
    long height = script.getHeight(1);

    // With four seats, a checkpoint needs the same state root from all.
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > height);
    script.assertNothingIsDisplaced();
  }

  private static ScriptedCluster startCluster(Trace.Level traceLevel) {
    var options = ScriptedCluster.createOptions(7, MALICIOUS);
    var script =
        new ScriptedCluster(
            options.withConfig(
                Records.replaceComponent(options.config(), "snapshotSyncDistance", 4L)),
            traceLevel);
    script.cluster.setTransferRate(2);
    script.runUntilAll(script.getBanks(), status -> status.checkpointHeight() > 10);
    return script;
  }

  /**
   * Honest answers of {@code messageType} are dropped until a malicious one has been rejected. A
   * wrong chunk is rejected only after honest chunks have proven the manifest, so those wait only
   * until it was sent.
   */
  private static void syncAfterRejection(ScriptedCluster script, String messageType) {
    BooleanSupplier isRejected =
        () -> script.getRejections().stream().anyMatch(line -> line.contains(messageType));
    var hasWrongChunk = new AtomicBoolean();
    script.dropMessages(
        (sender, _, message) -> {
          if (sender.isMalicious()
              && message instanceof SyncMessage.ChunkResponse response
              && !response.chunks().isEmpty()) {
            hasWrongChunk.set(true);
          }
          boolean isAwaited =
              message instanceof SyncMessage.ChunkResponse
                  ? !hasWrongChunk.get()
                  : !isRejected.getAsBoolean();
          return !sender.isMalicious()
              && message.getClass().getSimpleName().equals(messageType)
              && isAwaited;
        });
    var hasSnapshot = new AtomicBoolean();
    script.dropMessages(
        (_, _, message) -> message instanceof SyncMessage.HeaderRequest && !hasSnapshot.get());
    script.restartWithDisk(0, new MemoryDisk(null));
    script.runUntilAll(TARGET, status -> status.lowestHeight() > 0);
    hasSnapshot.set(true);
    script.runUntilAll(TARGET, status -> status.lowestHeight() == 0);

    assertThat(isRejected.getAsBoolean()).isTrue();
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.EMPTY);
  }

  /** With {@code isRootAltered} the stored certificate names the wrong state, which then loads. */
  private static void restartWithWrongBalance(
      ScriptedCluster script, Host host, boolean isRootAltered) {
    CertifiedSnapshot state = Objects.requireNonNull(host.getReplica().getHead().checkpoint());
    List<byte[]> chunks =
        IntStream.range(0, state.snapshot().getChunkCount())
            .mapToObj(state.snapshot()::getChunk)
            .map(byte[]::clone)
            .toList();
    // The last chunk ends with an account's balance.
    chunks.getLast()[chunks.getLast().length - 1] ^= 1;
    LedgerSnapshot snapshot = LedgerSnapshot.fromChunks(chunks);
    Statement statement =
        Records.replaceComponent(
            state.checkpoint().statement(), "dataDigest", snapshot.getStateRoot());
    var altered =
        new CertifiedSnapshot(
            isRootAltered
                ? Records.replaceComponent(state.checkpoint(), "statement", statement)
                : state.checkpoint(),
            snapshot);
    script.runUntil(
        () -> {
          host.getDisk().offerSnapshot(altered.checkpoint(), altered.snapshot());
          return altered.equals(host.getDisk().copyWithSignerState(null).loadSnapshot());
        });
    script.restartBanks(BankSet.of(host.getBank()));
  }
}

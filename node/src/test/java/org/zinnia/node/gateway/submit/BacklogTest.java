package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.node.TestCluster;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.MerkleTree;

/** The intake of a running replica, which the test shows the statuses of a recovery. */
@Timeout(90)
class BacklogTest {
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 1);

  private final BacklogPhase backlog = new BacklogPhase();
  private final RecordingStream stream = new RecordingStream();
  private TestCluster cluster;
  private ReplicaHost host;
  private Intake intake;
  private SubmitSession session;
  private volatile ReplicaStatus status;
  private long remainingBlockCount = 1;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    host = cluster.getHost(0);
    cluster.submitEntry(0, createContent(0));
    waitUntil("the first entry", () -> host.getStatus().entryCount() == 1);
    status = createStatus(ReplicaState.CONFLICT, ReplicaStatus.Phase.REPORTING);
    var shownHost =
        (ReplicaHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaHost.class},
                (_, method, arguments) ->
                    method.getName().equals("getStatus") ? status : method.invoke(host, arguments));
    intake = new Intake(shownHost, new ReplicaViews(shownHost), new ChainAccess(host), backlog);
    host.addListener(
        new ReplicaListener() {
          @Override
          public void onBlockCommitted(FullBlock block, MerkleTree results) {
            intake.onBlockCommitted(block, results);
          }

          @Override
          public void onHeadChanged(ChainHead head) {
            intake.onHeadChanged(head);
          }
        });
    var key = cluster.network.banks().getFirst().gatewayKey().getPublicKey();
    session = new SubmitSession(new Principal(GATEWAY_ID, key), stream, intake);
    session.start();
  }

  @AfterEach
  void stopCluster() {
    intake.close();
    cluster.close();
  }

  @Test
  void holdsEntriesDuringAReplayAndExecutesThemInOrderAfterIt() throws InterruptedException {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.REPLAYING);
    // More than the queue holds in normal operation. The refused lookup must not end the round.
    session.onNext(createRequest(0, 1).addLookupSequences(9_000).build());
    session.onNext(createRequest(1, 3_000).build());
    waitUntil("the refusal of the lookup", () -> !stream.listRefused().isEmpty());
    Thread.sleep(PendingEntry.Stage.QUEUED.timeoutMillis + 1_200);

    assertThat(stream.responses).allMatch(response -> response.getView().getHoldsEntries());
    assertThat(stream.listReceipts()).isEmpty();
    assertThat(host.getStatus().entryCount()).isEqualTo(1);

    showStatus(ReplicaState.ACTIVE, null);
    waitUntil("all receipts", () -> stream.listReceipts().size() == 3_000);

    assertThat(stream.listRefused()).containsExactly(9_000L);
    assertThat(stream.responses).allMatch(response -> response.getUnusedSequencesCount() == 0);
    assertThat(stream.listReceipts().stream().filter(sequence -> sequence > 0).toList()).isSorted();
    var store = host.getStore();
    var firstBlock = store.getBlock(store.getCommittedId(store.findEntryHeight(GATEWAY_ID, 1)));
    assertThat(firstBlock.batches().getFirst().getEntryCount()).isLessThanOrEqualTo(128);
    assertThat(LongStream.rangeClosed(1, store.getCommittedTip().height()))
        .flatMap(height -> store.getBlock(store.getCommittedId(height)).batches())
        .allMatch(batch -> batch.getEntryCount() <= 512);
  }

  @Test
  void batchesTheFirstHeldEntriesOnceTheReplayIsDerived() {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.REPLAYING);
    session.onNext(createRequest(1, 1_001).build());
    waitUntil("the view", () -> !stream.responses.isEmpty());

    remainingBlockCount = 0;
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.REPLAYING);
    waitUntil("the first receipts", () -> stream.listReceipts().size() >= 512);
    long height = host.getStatus().committedTip().height();
    waitUntil("further blocks", () -> host.getStatus().committedTip().height() > height + 1);
    assertThat(stream.listReceipts()).hasSize(512);

    showStatus(ReplicaState.ACTIVE, null);
    waitUntil("all receipts", () -> stream.listReceipts().size() == 1_000);
    assertThat(stream.listRefused()).isEmpty();
  }

  @Test
  void refusesEntriesUntilTheEpochIsDecidedAndIfItFreezesAgain() {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.DECIDING);
    session.onNext(createRequest(1, 2).build());
    waitUntil("the first refusal", () -> stream.listRefused().equals(List.of(1L)));

    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.RECONCILING);
    session.onNext(createRequest(1, 2).setRound(2).addLookupSequences(9).build());
    waitUntil("the refusal of the lookup", () -> stream.listRefused().equals(List.of(1L, 9L)));

    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.DECIDING);
    waitUntil("the held entry's refusal", () -> stream.listRefused().equals(List.of(1L, 9L, 1L)));
    assertThat(stream.responses.getLast().getView().getHoldsEntries()).isFalse();
  }

  @Test
  void answersResubmissionsAtOnceAndLookupsAfterTheBacklog() {
    Queue<Runnable> tasks = new ArrayDeque<>();
    var pending = new PendingTable();
    var phase = new BacklogPhase();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var lookup =
        new ReceiptLookup(
            host, new ChainAccess(host), responder, phase, tasks::add, tasks::add, null);
    var resubmitted = new PendingEntry(session, 0, PendingEntry.Stage.BATCHED, 0);
    var displaced = new PendingEntry(session, 1, PendingEntry.Stage.LOOKUP, 0);
    List.of(resubmitted, displaced).forEach(pending::addEntry);
    phase.recordUnwritable(true, 0);
    phase.recordWritable(1, 5_000);

    lookup.queueLookups(List.of(displaced));
    lookup.queueResubmissions(List.of(resubmitted));
    runTasks(tasks);
    assertThat(pending.listEntries(_ -> true)).containsExactly(displaced);

    assertThat(phase.recordLoad(false, 0, 6_000)).isTrue();
    lookup.resumeSweeps();
    runTasks(tasks);
    assertThat(pending.listEntries(_ -> true)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"findEntryHeight", "getBlock"})
  void leavesAnEntryInTheObjectStoreToTheArchiveThread(String archivedRead) {
    ChainStore store =
        replaceResult(
            ChainStore.class,
            host.getStore(),
            archivedRead,
            archivedRead.equals("getBlock") ? null : BlockSource.PENDING_HEIGHT);
    ReplicaHost nonblockingHost = replaceResult(ReplicaHost.class, host, "getStore", store);
    Queue<Runnable> tasks = new ArrayDeque<>();
    Queue<Runnable> archiveTasks = new ArrayDeque<>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var archiveLookup =
        new ReceiptLookup(
            host, new ChainAccess(host), responder, backlog, archiveTasks::add, tasks::add, null);
    var lookup =
        new ReceiptLookup(
            nonblockingHost,
            new ChainAccess(nonblockingHost),
            responder,
            backlog,
            tasks::add,
            tasks::add,
            archiveLookup);
    var entry = new PendingEntry(session, 0, PendingEntry.Stage.BATCHED, 0);
    pending.addEntry(entry);

    lookup.queueResubmissions(List.of(entry));
    runTasks(tasks);
    assertThat(responder.takeUncommittedEntries()).isEmpty();
    assertThat(pending.isPending(entry)).isTrue();

    runTasks(archiveTasks);
    runTasks(tasks);
    assertThat(pending.isPending(entry)).isFalse();
  }

  @Test
  void pausesLookupsWhileTheIntakeThreadIsBehind() {
    Queue<Runnable> lookupTasks = new ArrayDeque<>();
    Queue<Runnable> intakeTasks = new ArrayDeque<>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var lookup =
        new ReceiptLookup(
            host,
            new ChainAccess(host),
            responder,
            new BacklogPhase(),
            lookupTasks::add,
            intakeTasks::add,
            null);
    for (int sequence = 0; sequence < 10; sequence++) {
      var entry = new PendingEntry(session, sequence, PendingEntry.Stage.LOOKUP, 0);
      pending.addEntry(entry);
      lookup.queueLookups(List.of(entry));
      runTasks(lookupTasks);
    }
    assertThat(intakeTasks).hasSize(2);

    while (!intakeTasks.isEmpty()) {
      runTasks(intakeTasks);
      runTasks(lookupTasks);
    }
    assertThat(pending.listEntries(_ -> true)).isEmpty();
  }

  @Test
  void resumesLookupsWithoutAFurtherRequest() {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.REPLAYING);
    session.onNext(createRequest(0, 0).build());
    waitUntil("the view", () -> !stream.responses.isEmpty());
    // The deferral lasts at most twice the outage.
    long endMillis = Intake.getTimeMillis() + 500;
    waitUntil("the end of the outage", () -> Intake.getTimeMillis() > endMillis);
    showStatus(ReplicaState.ACTIVE, null);
    waitUntil("the deferral", backlog::isDeferringReads);

    session.onNext(createRequest(0, 0).addLookupSequences(0).build());

    waitUntil("the receipt", () -> stream.listReceipts().equals(List.of(0L)));
    assertThat(backlog.isDeferringReads()).isFalse();
  }

  @Test
  void sendsTheWaitingReceiptOfALookupWhenTheStreamBecomesReady() {
    showStatus(ReplicaState.ACTIVE, null);
    stream.isReady = false;
    session.onNext(createRequest(0, 0).addLookupSequences(0).build());
    waitUntil("the view and the withheld answer", () -> stream.responses.size() == 2);
    assertThat(stream.listReceipts()).isEmpty();

    stream.isReady = true;
    session.onReady();

    waitUntil("the receipt", () -> stream.listReceipts().equals(List.of(0L)));
  }

  @Test
  void runsItsTimersBetweenTheAnswersOfASweep() {
    List<String> order = new CopyOnWriteArrayList<>();

    intake.executeAfterPoll(
        () -> {
          intake.getLoop().schedule(() -> order.add("timer"), 0, TimeUnit.MILLISECONDS);
          CompletableFuture.runAsync(() -> intake.executeAfterPoll(() -> order.add("answers")))
              .join();
        });

    waitUntil("both tasks", () -> order.size() == 2);
    assertThat(order).containsExactly("timer", "answers");
  }

  @ParameterizedTest(name = "isQueued={0}")
  @ValueSource(booleans = {false, true})
  void letsNoEntryOvertakeABatchThatTheCoreRefuses(boolean isQueued) throws InterruptedException {
    assertNoOvertaking(
        isQueued,
        (batcher, sender) -> {
          batcher.addRequest(sender, createRequest(1, 2).build(), Batcher.Mode.WRITING, 0, 0);
          // The core refuses only this batch, because of its epoch.
          batcher.flushRequests(1);
        });
  }

  /** The ledger's state can change between two batches, as it does when a suspension ends. */
  @ParameterizedTest(name = "isQueued={0}")
  @ValueSource(booleans = {false, true})
  void letsNoEntryOvertakeAnEntryThatTheLedgerRefuses(boolean isQueued)
      throws InterruptedException {
    assertNoOvertaking(
        isQueued,
        (batcher, sender) -> {
          var beyondWindow = createRequest(100_000, 100_001).build();
          sender.recordRequest(beyondWindow);
          batcher.addRequest(sender, beyondWindow, Batcher.Mode.WRITING, 0, 0);
          batcher.flushRequests(0);
        });
  }

  @Test
  void reportsARepeatedBatchWhoseEntryWasSkippedAsExpired() {
    var lateTransfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 0), Ids.createAccountId(0, 1), 1, new UUID(0, 1), 1L);
    var entry =
        Entry.sign(
            cluster.network.genesis().computeChainId(),
            0,
            new EntryContent(GATEWAY_ID, 1, lateTransfer),
            cluster.network.banks().getFirst().gatewayKey());
    Batch batch = Batch.ofLegacyEntries(0, 0, List.of(entry));
    host.getGatewayKeys().checkSignatures(batch);
    var admission = new AtomicReference<Admission>();

    waitUntil(
        "the refusal of the committed batch",
        () -> {
          admission.set(host.callReplica(replica -> Admission.admitEntries(replica, batch)).join());
          return admission.get().findRefusal(0) != null;
        });

    assertThat(admission.get().findRefusal(0)).isEqualTo(Wire.Refusal.Reason.REASON_EXPIRED);
    assertThat(admission.get().batchRefusal()).isNull();
  }

  private void assertNoOvertaking(
      boolean isQueued, BiConsumer<Batcher, SubmitSession> submitRefusedEntry)
      throws InterruptedException {
    var tasks = new LinkedBlockingQueue<Runnable>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var lookup =
        new ReceiptLookup(
            host, new ChainAccess(host), responder, backlog, tasks::add, tasks::add, null);
    var batcher =
        new Batcher(
            host, pending, sessions, responder, lookup, new GatewayRedirector(0), tasks::add);
    var sender = new SubmitSession(session.getPrincipal(), new RecordingStream(), intake);
    sessions.addSession(sender);
    pending.startInterval(isQueued ? 1 : 512, false);
    var resumeCore = new CompletableFuture<Boolean>();
    var corePause = host.runOnCore(_ -> resumeCore.join());

    try {
      submitRefusedEntry.accept(batcher, sender);
      batcher.addRequest(sender, createRequest(2, 3).build(), Batcher.Mode.WRITING, 0, 0);
      batcher.flushRequests(0);
    } finally {
      resumeCore.complete(true);
    }
    corePause.join();
    assertThat(pending.listEntries(_ -> true)).hasSize(2);
    assertThat(pending.hasQueuedEntries()).isEqualTo(isQueued);
    for (int batchCount = isQueued ? 1 : 2; batchCount > 0; batchCount--) {
      tasks.take().run();
    }
    assertThat(pending.listEntries(_ -> true)).isEmpty();

    var retry = createRequest(1, 3).setRound(2).build();
    sender.recordRequest(retry);
    pending.startInterval(512, false);
    batcher.addRequest(sender, retry, Batcher.Mode.WRITING, 0, 0);
    batcher.flushRequests(0);
    tasks.take().run();
    assertThat(pending.listEntries(_ -> true)).hasSize(2);
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static EntryContent createContent(long sequence) {
    return new EntryContent(GATEWAY_ID, sequence, new Operation.Cancel());
  }

  private Wire.SubmitRequest.Builder createRequest(long startSequence, long endSequence) {
    var chainId = cluster.network.genesis().computeChainId();
    var key = cluster.network.banks().getFirst().gatewayKey();
    var request = Wire.SubmitRequest.newBuilder().setRound(1);
    List<Entry> entries =
        LongStream.range(startSequence, endSequence)
            .mapToObj(sequence -> Entry.sign(chainId, 0, createContent(sequence), key))
            .toList();
    return entries.isEmpty()
        ? request
        : request.setEntries(
            ByteString.copyFrom(Batch.ofLegacyEntries(0, 0, entries).getLegacyEntryBytes()));
  }

  /** Returns once the intake has seen the status. */
  private void showStatus(ReplicaState state, ReplicaStatus.Phase phase) {
    status = createStatus(state, phase);
    intake.onStatusChanged(status);
    intake.getLoop().submit(() -> {}).syncUninterruptibly();
  }

  private ReplicaStatus createStatus(ReplicaState state, ReplicaStatus.Phase phase) {
    ReplicaStatus real = host.getStatus();
    return new ReplicaStatus(
        state,
        0,
        "",
        "",
        phase != null,
        true,
        true,
        true,
        0,
        real.view(),
        real.leader(),
        real.committedTip(),
        real.entryCount(),
        new ReplicaStatus.Finality(0, 0, false),
        0,
        0,
        real.committee(),
        BankSet.EMPTY,
        BankSet.EMPTY,
        phase == null
            ? null
            : new ReplicaStatus.Recovery(
                phase, BankSet.EMPTY, 0, BankSet.EMPTY, remainingBlockCount),
        0,
        null,
        0,
        real.payments(),
        real.paymentIndex());
  }

  private static <T> T replaceResult(Class<T> type, T target, String methodName, Object result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) ->
                method.getName().equals(methodName) ? result : method.invoke(target, arguments)));
  }

  private static final class RecordingStream implements ResponseStream {
    final List<Wire.SubmitResponse> responses = new CopyOnWriteArrayList<>();
    volatile boolean isReady = true;

    List<Long> listRefused() {
      return responses.stream()
          .flatMap(response -> response.getRefusalsList().stream())
          .flatMap(refusal -> refusal.getSequencesList().stream())
          .toList();
    }

    List<Long> listReceipts() {
      return responses.stream()
          .flatMap(response -> response.getBlocksList().stream())
          .flatMap(block -> block.getResultsList().stream())
          .map(result -> WireCodec.decodeValue(result.getContent(), EntryContent::read).sequence())
          .toList();
    }

    @Override
    public void requestMessages(int count) {}

    @Override
    public boolean isReady() {
      return isReady;
    }

    @Override
    public void sendResponse(Wire.SubmitResponse response) {
      responses.add(response);
    }

    @Override
    public void closeStream(Status status) {}
  }
}

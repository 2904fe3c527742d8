package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.waitUntil;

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
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.SubmitMessages;
import org.zinnia.node.gateway.common.Admission;
import org.zinnia.node.gateway.common.BacklogPhase;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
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
  private volatile ChainStore shownStore;
  private long remainingBlockCount = 1;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory, 4);
    cluster.startAllNodes();
    host = cluster.getHost(0);
    cluster.submitEntry(0, createContent(0));
    waitUntil("the first entry", () -> host.getStatus().entryCount() == 1);
    status = createStatus(ReplicaState.CONFLICT, ReplicaStatus.Phase.REPORTING);
    shownStore = host.getStore();
    var shownHost =
        (ReplicaHost)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ReplicaHost.class},
                (_, method, arguments) ->
                    switch (method.getName()) {
                      case "getStatus" -> status;
                      case "getStore" -> shownStore;
                      default -> method.invoke(host, arguments);
                    });
    intake =
        new Intake(shownHost, new ReplicaViews(shownHost), new ChainAccess(shownHost), backlog);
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
    // More than the queue holds in normal operation.
    session.onNext(createRequest(0, 1).build());
    session.onNext(createRequest(1, 3_000).build());
    waitUntil("the view", () -> !stream.responses.isEmpty());
    Thread.sleep(PendingEntry.QUEUE_TIMEOUT_MILLIS + 1_200);

    assertThat(stream.responses).allMatch(response -> response.getView().getHoldsEntries());
    assertThat(stream.listReceipts()).isEmpty();
    assertThat(host.getStatus().entryCount()).isEqualTo(1);

    showStatus(ReplicaState.ACTIVE, null);
    waitUntil("all receipts", () -> stream.listReceipts().size() == 3_000);

    assertThat(stream.listRefused()).isEmpty();
    assertThat(stream.listReceipts().stream().filter(number -> number > 0).toList()).isSorted();
    var store = host.getStore();
    var firstBlock =
        store.getBlock(store.getCommittedId(cluster.findEntryHeight(0, createContent(1).getKey())));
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
  void keepsHeldEntriesWhileItFetchesTheBlocksAfterALateReplay() {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.REPLAYING);
    session.onNext(createRequest(1, 3).build());
    waitUntil("the view", () -> !stream.responses.isEmpty());

    showStatus(ReplicaState.SYNCING, null);
    assertThat(stream.responses.getLast().getView().getHoldsEntries()).isTrue();
    showStatus(ReplicaState.ACTIVE, null);

    waitUntil(
        "both answers", () -> stream.listReceipts().size() + stream.listRefused().size() == 2);
    assertThat(stream.listRefused()).isEmpty();
  }

  @Test
  void refusesEntriesUntilTheEpochIsDecidedAndIfItFreezesAgain() {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.DECIDING);
    session.onNext(createRequest(1, 2).build());
    waitUntil("the first refusal", () -> stream.listRefused().equals(List.of(1L)));

    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.RECONCILING);
    session.onNext(createRequest(1, 2).setRound(2).build());
    waitUntil("the held entry", () -> readRound() == 2);
    assertThat(stream.listRefused()).containsExactly(1L);

    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.DECIDING);
    waitUntil("the held entry's refusal", () -> stream.listRefused().equals(List.of(1L, 1L)));
    assertThat(stream.responses.getLast().getView().getHoldsEntries()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"getPaymentIndex", "getBlock"})
  void leavesAnEntryInTheObjectStoreToTheArchiveThread(String archivedRead) {
    ChainStore store =
        replaceResult(
            ChainStore.class,
            host.getStore(),
            archivedRead,
            archivedRead.equals("getBlock")
                ? null
                : createUnavailableIndex(StoreRead.Cause.ARCHIVE_MISSING));
    ReplicaHost nonblockingHost = replaceResult(ReplicaHost.class, host, "getStore", store);
    Queue<Runnable> tasks = new ArrayDeque<>();
    Queue<Runnable> archiveTasks = new ArrayDeque<>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var archiveLookup =
        new ReceiptLookup(
            host, new ChainAccess(host), responder, archiveTasks::add, tasks::add, null);
    var lookup =
        new ReceiptLookup(
            nonblockingHost,
            new ChainAccess(nonblockingHost),
            responder,
            tasks::add,
            tasks::add,
            archiveLookup);
    var entry = queueLookup(pending, lookup);
    runTasks(tasks);
    assertThat(entry.isPending()).isTrue();
    runTasks(archiveTasks);
    runTasks(tasks);
    assertThat(entry.isPending()).isFalse();
  }

  /**
   * The admission saw the id in an uncommitted block, which a change of view has abandoned since.
   */
  @Test
  void refusesARepeatWhoseIdIsUnusedAgain() throws InterruptedException {
    var tasks = new LinkedBlockingQueue<Runnable>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var lookup =
        new ReceiptLookup(host, new ChainAccess(host), responder, tasks::add, tasks::add, null);
    var repeats = new RepeatResolver(host, pending, responder, lookup, tasks::add);
    var group = TestGroups.createGroup(session, 1, 1);
    pending.addGroup(group, PendingEntry.Stage.BATCHED, 0);
    repeats.resolveUsedEntry(
        group.entries[0], Admission.decodeGroups(createRequest(1, 2).getGroups(), 0), 0);
    repeats.flushLookups();
    runTasks(tasks);
    assertThat(group.entries[0].isPending()).isTrue();
    repeats.retryLookups();
    while (group.entries[0].isPending()) {
      tasks.take().run();
    }
    assertThat(responder.refusals.getCounts()).containsEntry("EXPIRED", 1L);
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
            host, new ChainAccess(host), responder, lookupTasks::add, intakeTasks::add, null);
    for (int count = 0; count < 10; count++) {
      queueLookup(pending, lookup);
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
  void answersARepeatWhileTheBacklogOfARecoveryDefersReads() {
    showStatus(ReplicaState.RECOVERING, ReplicaStatus.Phase.REPLAYING);
    session.onNext(createRequest(0, 1).build());
    waitUntil("the view", () -> !stream.responses.isEmpty());
    showStatus(ReplicaState.ACTIVE, null);
    waitUntil("the receipt", () -> stream.listReceipts().equals(List.of(0L)));
    assertThat(host.getStatus().entryCount()).isOne();
  }

  /** When both shared one sweep, a repeat expired before the sweep reached its block. */
  @Test
  void answersARepeatWhileTheLookupsOfDisplacedReceiptsWait() {
    showStatus(ReplicaState.ACTIVE, null);
    // No time ends this phase.
    intake
        .getLoop()
        .submit(
            () -> {
              backlog.recordUnwritable(/* holdsEntries= */ true, 0);
              backlog.recordWritable(1, Long.MAX_VALUE / 4);
            })
        .syncUninterruptibly();
    assertThat(backlog.isDeferringReads()).isTrue();

    session.onNext(
        createRequest(0, 1).setLookupIds(WireCodec.encodeValue(createContent(0).id())).build());

    waitUntil("the receipt", () -> stream.listReceipts().equals(List.of(0L)));
    assertThat(stream.responses)
        .flatMap(Wire.SubmitResponse::getBlocksList)
        .allMatch(block -> block.getPackedResults().isEmpty());
  }

  @Test
  void readsNoBlockForARepeatThatHasExpired() {
    Queue<Runnable> lookupTasks = new ArrayDeque<>();
    Queue<Runnable> intakeTasks = new ArrayDeque<>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var lookup =
        new ReceiptLookup(
            host, new ChainAccess(host), responder, lookupTasks::add, intakeTasks::add, null);

    responder.refuseEntry(queueLookup(pending, lookup), Wire.Refusal.Reason.REASON_EXPIRED);
    runTasks(lookupTasks);

    assertThat(intakeTasks).isEmpty();
  }

  @Test
  void takesNewPaymentsAndRefusesRepeatsWithoutACompleteIndex() {
    shownStore =
        replaceResult(
            ChainStore.class,
            host.getStore(),
            "getPaymentIndex",
            createUnavailableIndex(StoreRead.Cause.NOT_BACKFILLED));
    showStatus(ReplicaState.ACTIVE, null);
    session.onNext(createRequest(0, 2).build());
    waitUntil(
        "both answers", () -> stream.listReceipts().size() + stream.listRefused().size() == 2);
    assertThat(stream.listReceipts()).containsExactly(1L);
    assertThat(stream.responses)
        .flatMap(Wire.SubmitResponse::getRefusalsList)
        .map(Wire.Refusal::getReason)
        .containsExactly(Wire.Refusal.Reason.REASON_NOT_WRITABLE);
  }

  /** If they were reported as missing, the gateway would send each as a repeat. */
  @Test
  void refusesLookupsWithoutACompleteIndex() {
    shownStore =
        replaceResult(
            ChainStore.class,
            host.getStore(),
            "getPaymentIndex",
            createUnavailableIndex(StoreRead.Cause.NOT_BACKFILLED));
    showStatus(ReplicaState.ACTIVE, null);

    session.onNext(
        createRequest(0, 0).setLookupIds(WireCodec.encodeValue(createContent(0).id())).build());

    waitUntil("the refusal", () -> stream.listRefused().equals(List.of(0L)));
    assertThat(stream.responses).allMatch(response -> response.getMissingIds().isEmpty());
  }

  /** The ledger's own table has only the ids of the newest blocks. */
  @Test
  void findsARepeatInTheIndex() {
    var admission = new Admission(host, Admission.decodeGroups(createRequest(0, 2).getGroups(), 0));
    assertThat(admission.isRepeat(0)).isTrue();
    assertThat(admission.isRepeat(1)).isFalse();
  }

  @Test
  void sendsTheWaitingReceiptOfARepeatWhenTheStreamBecomesReady() {
    showStatus(ReplicaState.ACTIVE, null);
    stream.isReady = false;
    session.onNext(createRequest(0, 1).build());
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
          var request = createRequest(1, 2).build();
          sender.recordRequest(request);
          batcher.addRequest(sender, request, Batcher.Mode.WRITING, 0, 0);
          // The core refuses only this batch, because of its epoch.
          batcher.flushGroups(1);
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
          var group = signGroup(createContent(1), /* horizonHeight= */ 9);
          var wrongHorizon = SubmitMessages.createRequest(List.of(group)).setRound(1).build();
          sender.recordRequest(wrongHorizon);
          batcher.addRequest(sender, wrongHorizon, Batcher.Mode.WRITING, 0, 0);
          batcher.flushGroups(0);
        });
  }

  @Test
  void reportsARepeatedBatchWhoseEntryWasSkippedAsExpired() {
    var lateTransfer =
        new Operation.Transfer(
            Ids.createAccountId(0, 0), Ids.createAccountId(0, 1), 1, new UUID(0, 1), 1L);
    var group = signGroup(TestNetwork.createPayment(GATEWAY_ID, 1, lateTransfer), 0);
    Batch batch = Batch.of(0, 0, List.of(group));
    var admission = new AtomicReference<Admission>();

    waitUntil(
        "the refusal of the committed batch",
        () -> {
          admission.set(new Admission(host, batch));
          host.callReplica(replica -> admission.get().admitGroups(replica, Admission.Order.NONE))
              .join();
          return admission.get().findRefusal(0) != null;
        });

    assertThat(admission.get().findRefusal(0)).isEqualTo(Wire.Refusal.Reason.REASON_EXPIRED);
  }

  private void assertNoOvertaking(
      boolean isQueued, BiConsumer<Batcher, SubmitSession> submitRefusedEntry)
      throws InterruptedException {
    var tasks = new LinkedBlockingQueue<Runnable>();
    var pending = new PendingTable();
    var sessions = new SessionTable(new ReplicaViews(host));
    var responder = new Responder(host, pending, sessions, new FinalProofSender(sessions));
    var lookup =
        new ReceiptLookup(host, new ChainAccess(host), responder, tasks::add, tasks::add, null);
    var repeats = new RepeatResolver(host, pending, responder, lookup, tasks::add);
    var batcher =
        new Batcher(host, pending, sessions, responder, repeats, null, Runnable::run, tasks::add);

    var sender = new SubmitSession(session.getPrincipal(), new RecordingStream(), intake);
    sessions.addSession(sender);
    pending.startInterval(isQueued ? 1 : 512, false);
    var resumeCore = new CompletableFuture<Boolean>();
    var corePause = host.runOnCore(_ -> resumeCore.join());

    try {
      submitRefusedEntry.accept(batcher, sender);
      batcher.addRequest(sender, createRequest(2, 3).build(), Batcher.Mode.WRITING, 0, 0);
      batcher.flushGroups(0);
    } finally {
      resumeCore.complete(true);
    }
    corePause.join();
    assertThat(pending.listEntries(_ -> true)).hasSize(2);
    assertThat(pending.hasQueuedEntries()).isEqualTo(isQueued);
    while (!pending.listEntries(_ -> true).isEmpty()) {
      tasks.take().run();
    }
    assertThat(responder.refusals.getCounts().values().stream().mapToLong(Long::longValue).sum())
        .isEqualTo(2);
    runTasks(tasks);

    var retry = createRequest(1, 3).setRound(2).build();
    sender.recordRequest(retry);
    pending.startInterval(512, false);
    batcher.addRequest(sender, retry, Batcher.Mode.WRITING, 0, 0);
    batcher.flushGroups(0);
    tasks.take().run();
    assertThat(pending.listEntries(_ -> true)).hasSize(2);
  }

  private static void runTasks(Queue<Runnable> tasks) {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
  }

  private static EntryContent createContent(long number) {
    return TestNetwork.createPayment(GATEWAY_ID, number, new Operation.Cancel());
  }

  private Group signGroup(EntryContent content, long horizonHeight) {
    return Group.sign(
        cluster.network.genesis().computeChainId(),
        0,
        new Horizon(horizonHeight, 0),
        content,
        cluster.network.banks().getFirst().gatewayKey());
  }

  private Wire.SubmitRequest.Builder createRequest(long startNumber, long endNumber) {
    return SubmitMessages.createRequest(
            LongStream.range(startNumber, endNumber)
                .mapToObj(number -> signGroup(createContent(number), 0))
                .toList())
        .setRound(1);
  }

  /** Looks up the first entry, which must be found. */
  private PendingEntry queueLookup(PendingTable pending, ReceiptLookup lookup) {
    var group = TestGroups.createGroup(session, 0, 1);
    pending.addGroup(group, PendingEntry.Stage.LOOKUP, 0);
    lookup.queueRequests(
        List.of(
            new ReceiptLookup.Request(group.entries[0]) {
              @Override
              void onMiss(ReceiptLookup.Miss miss) {
                throw new AssertionError("miss=" + miss);
              }
            }));
    return group.entries[0];
  }

  private PaymentIndex createUnavailableIndex(StoreRead.Cause cause) {
    var unavailable = new StoreRead.Unavailable<>(cause, "");
    PaymentIndex index =
        replaceResult(
            PaymentIndex.class, host.getStore().getPaymentIndex(), "findPayment", unavailable);
    index = replaceResult(PaymentIndex.class, index, "findPayments", List.of(unavailable));
    return replaceResult(PaymentIndex.class, index, "lookUpBatch", unavailable);
  }

  /** Returns the round of the last request that the intake has handled. */
  private int readRound() {
    return intake.getLoop().submit(() -> session.getRound().number).syncUninterruptibly().getNow();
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
}

package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.api.Environment;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.consensus.signer.VotingState;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.TrustState;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.memory.HeapBudget;

/**
 * Replicas on one thread, where every message, sync and background task takes one step. It is the
 * smallest host of {@link Replica}; the simulator module has random faults and attacks.
 */
final class LockstepCluster {
  static final long PAYER_ACCOUNT = Ids.createAccountId(0, 0);
  static final long PAYEE_ACCOUNT = Ids.createAccountId(0, 1);
  static final int GATEWAY_ID = Ids.createGatewayId(0, 1);
  private static final long STEP_MILLIS = 20;
  private static final long TIMEOUT_MILLIS = 60_000;

  private final EpochHistory history;
  private final List<Host> hosts = new ArrayList<>();
  private final SplittableRandom random = new SplittableRandom(1);
  private List<Runnable> nextEvents = new ArrayList<>();
  private UnaryOperator<Message> messageMapper = UnaryOperator.identity();
  private long timeMillis;
  private long orderCount;
  private final KeyTableLimits keyTableLimits;

  /** Creates one host for each bank, without links. */
  LockstepCluster(int bankCount) {
    this(bankCount, null);
  }

  LockstepCluster(int bankCount, @Nullable Retention retention) {
    this(bankCount, retention, KeyTableLimits.DEFAULT);
  }

  LockstepCluster(int bankCount, @Nullable Retention retention, KeyTableLimits keyTableLimits) {
    this(bankCount, retention, keyTableLimits, List.of());
  }

  private LockstepCluster(
      int bankCount,
      @Nullable Retention retention,
      KeyTableLimits keyTableLimits,
      List<Genesis.AccountRange> otherAccounts) {
    this.keyTableLimits = keyTableLimits;
    var genesis =
        new Genesis(
            "lockstep",
            IntStream.range(0, bankCount).mapToObj(LockstepCluster::createMember).toList(),
            List.of(new Genesis.Gateway(GATEWAY_ID, createKey("gateway", 0).getPublicKey())),
            Stream.concat(
                    Stream.of(
                        new Genesis.AccountRange(
                            PAYER_ACCOUNT, 2, Currency.parseCode("EUR"), 100, 0)),
                    otherAccounts.stream())
                .toList(),
            retention);
    history = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
    IntStream.range(0, bankCount).forEach(this::addHost);
  }

  static LockstepCluster createWithAccounts(
      int bankCount, List<Genesis.AccountRange> otherAccounts) {
    return new LockstepCluster(bankCount, null, KeyTableLimits.DEFAULT, otherAccounts);
  }

  /** A second host of one bank is a twin: it has the same keys and its own signer state. */
  Host addHost(int bank) {
    hosts.add(new Host(bank));
    return hosts.getLast();
  }

  List<Host> getHosts(int... indexes) {
    return IntStream.of(indexes).mapToObj(hosts::get).toList();
  }

  /** Links each of {@code group} to the others, and removes its remaining links. */
  void connectOnly(List<Host> group) {
    for (Host host : group) {
      hosts.stream().filter(other -> !group.contains(other)).forEach(host::removeLink);
      group.stream().filter(other -> other != host).forEach(host::addLink);
    }
  }

  /** Replaces each message in transit by the result of {@code mapper}; null drops it. */
  void setMessageMapper(UnaryOperator<Message> mapper) {
    messageMapper = mapper;
  }

  EpochHistory getHistory() {
    return history;
  }

  long getTimeMillis() {
    return timeMillis;
  }

  /** Returns a new order from {@link #PAYER_ACCOUNT} to {@link #PAYEE_ACCOUNT}. */
  Group.Item createTransfer(long amount) {
    orderCount++;
    return new Group.Item(
        EntryId.fromKey("order-" + orderCount),
        new Operation.Transfer(PAYER_ACCOUNT, PAYEE_ACCOUNT, amount, new UUID(1, orderCount)));
  }

  /** Signs for the epoch and the horizon of {@code host}, once that is writable. */
  Group signGroup(Host host, List<Group.Item> items) {
    waitUntil(List.of(host), origin -> origin.getStatus().isWritable());
    ReplicaStatus status = host.getStatus();
    return Group.sign(
        history.getChainId(),
        status.epoch(),
        GATEWAY_ID,
        status.payments().horizon(),
        items,
        createKey("gateway", 0));
  }

  void submitTransfer(Host host, long amount) {
    submitGroups(host, List.of(signGroup(host, List.of(createTransfer(amount)))));
  }

  Batch submitGroups(Host host, List<Group> groups) {
    Batch batch = Batch.of(host.getStatus().epoch(), host.bank, groups);
    host.replica.getGatewayKeys().checkSignatures(batch);
    assertThat(host.replica.submitBatch(batch)).isTrue();
    return batch;
  }

  /** Submits to the first host, and returns a block that all have committed with the transfer. */
  BlockId settleTransfer(List<Host> group, long amount, long expectedBalance) {
    submitTransfer(group.getFirst(), amount);
    waitForBalance(group, expectedBalance);
    BlockId id = group.getFirst().getStatus().committedTip();
    waitForBlock(group, id);
    return id;
  }

  /** Submits {@code signed} to {@code host}, and returns the outcome of its last entry. */
  Outcome commitGroup(Host host, Group signed) {
    Batch batch = submitGroups(host, List.of(signed));
    waitUntil(List.of(host), origin -> origin.replica.isBatchRecentlyCommitted(batch.getDigest()));
    return host.listOutcomes().getLast();
  }

  void waitForBlock(List<Host> group, BlockId id) {
    waitUntil(group, host -> id.equals(host.store.getCommittedId(id.height())));
  }

  void waitForBalance(List<Host> group, long expectedBalance) {
    waitUntil(group, host -> host.readPayeeBalance() == expectedBalance);
  }

  /** Restarts {@code group} from a checkpoint, so that only the index has the earlier ids. */
  void restartFromCheckpoint(List<Host> group) {
    long height = group.getFirst().getStatus().committedTip().height();
    waitUntil(group, host -> host.getStatus().checkpointHeight() > height);
    group.forEach(Host::restartReplica);
    connectOnly(group);
  }

  /** Submits a committee change that keeps every seat. */
  void freezeEpoch(Host host) {
    int epoch = host.getStatus().epoch();
    byte[] message =
        new CommitteeChange(epoch, 0, List.of(), List.of()).createSignedBytes(history.getChainId());
    List<AdminSignature> signatures =
        IntStream.of(history.getCommittee().getBanks().toArray())
            .mapToObj(bank -> new AdminSignature(bank, createKey("admin", bank).sign(message)))
            .toList();
    host.replica.submitCommitteeChange(new CommitteeChange(epoch, 0, List.of(), signatures));
  }

  Vote signVote(int bank, Statement statement) {
    return Vote.sign(history.getChainId(), statement, bank, createKey("replica", bank));
  }

  /** Runs the cluster until {@code condition} holds for every host of {@code group}. */
  void waitUntil(List<Host> group, Predicate<Host> condition) {
    long deadlineMillis = timeMillis + TIMEOUT_MILLIS;
    while (!group.stream().allMatch(condition)) {
      assertThat(timeMillis)
          .as(() -> "statuses: " + group.stream().map(Host::getStatus).toList())
          .isLessThan(deadlineMillis);
      runFor(STEP_MILLIS);
    }
  }

  void runFor(long durationMillis) {
    for (long endMillis = timeMillis + durationMillis; timeMillis < endMillis; ) {
      timeMillis += STEP_MILLIS;
      List<Runnable> events = nextEvents;
      nextEvents = new ArrayList<>();
      events.forEach(Runnable::run);
      hosts.forEach(host -> host.replica.runTasks());
    }
  }

  static SigningKey createKey(String role, int bank) {
    return SoftwareSigningKey.fromSeed(
        Digest.compute((role + bank).getBytes(StandardCharsets.UTF_8)).encode());
  }

  private static Member createMember(int bank) {
    return new Member(
        "Bank " + bank,
        "BANKZZ0000" + bank,
        createKey("admin", bank).getPublicKey(),
        new ReplicaIdentity(
            createKey("replica", bank).getPublicKey(),
            createKey("transport", bank).getPublicKey(),
            "bank" + bank + ".invalid:1",
            "bank" + bank + ".invalid:2"));
  }

  /** One machine. */
  final class Host implements Environment, ReplicaListener {
    final int bank;
    final MemoryStore store = new MemoryStore();

    /** The statements of the votes that this host has sent. */
    final List<Statement> sentVotes = new ArrayList<>();

    /** While true, no signature check that starts ever finishes. */
    boolean isVerifierStalled;

    /** While true, no step of a recovery runs in the background. */
    boolean isRecoveryWorkerStalled;

    HeapBudget heapBudget = HeapBudget.UNLIMITED;

    final List<Certificate> displacedCommits = new ArrayList<>();

    /** The message types of the peer data that this host has rejected. */
    final List<String> rejectedTypes = new ArrayList<>();

    /** The incoming messages that this host loses. */
    Predicate<Message> lossFilter = _ -> false;

    private final PublicKey transportKey;
    private final List<Host> links = new ArrayList<>();
    private byte @Nullable [] signerState = SignerState.createInitial().encode();
    private TrustState trust = TrustState.of(history);
    private Replica replica;

    private Host(int bank) {
      this.bank = bank;
      transportKey = createKey("transport", bank).getPublicKey();
      replica = createReplica();
    }

    Replica getReplica() {
      return replica;
    }

    ReplicaStatus getStatus() {
      return replica.getStatus();
    }

    void sendToAll(Message message) {
      send(links.stream().map(peer -> peer.transportKey).toList(), message);
    }

    void deleteSignerState() {
      signerState = null;
    }

    /** Takes effect at the next restart. */
    void replaceVotes(VotingState main, List<Certificate> abandoned) {
      SignerState state = loadSignerState();
      signerState =
          new SignerState(
                  state.epoch(),
                  state.decisionHash(),
                  false,
                  state.adoptedView(),
                  main,
                  state.change(),
                  abandoned,
                  state.committed(),
                  state.attested(),
                  null)
              .encode();
    }

    SignerState loadSignerState() {
      return ByteReader.decode(Objects.requireNonNull(signerState), SignerState::read);
    }

    long readPayeeBalance() {
      return Objects.requireNonNull(replica.readAccount(PAYEE_ACCOUNT).account()).balance();
    }

    List<FullBlock> listCommittedBlocks() {
      return LongStream.rangeClosed(1, getStatus().committedTip().height())
          .mapToObj(store::getCommittedBlock)
          .toList();
    }

    /** Returns the outcome of each committed entry, also of the skipped ones. */
    List<Outcome> listOutcomes() {
      List<Outcome> outcomes = new ArrayList<>();
      for (FullBlock block : listCommittedBlocks()) {
        for (byte code : block.getOutcomes()) {
          outcomes.add(Outcome.fromCode(code));
        }
      }
      return outcomes;
    }

    /** Loads the replica again from its store. It then has no links. */
    void restartReplica() {
      connectOnly(List.of(this));
      replica = createReplica();
    }

    @Override
    public long getTimeMillis() {
      return timeMillis;
    }

    @Override
    public long getWallClockMillis() {
      return timeMillis;
    }

    @Override
    public HeapBudget getHeapBudget() {
      return heapBudget;
    }

    @Override
    public KeyTableLimits getKeyTableLimits() {
      return keyTableLimits;
    }

    @Override
    public long createNonce() {
      return random.nextLong();
    }

    @Override
    public void send(List<PublicKey> peers, Message message) {
      if (message instanceof OrderingMessage.VoteMessage(Vote vote)) {
        sentVotes.add(vote.statement());
      }
      Message mapped = messageMapper.apply(message);
      for (Host peer : links) {
        if (mapped != null && peers.contains(peer.transportKey) && !peer.lossFilter.test(mapped)) {
          ByteBuffer frame = MessageCodec.writeMessage(new ByteWriter(), mapped).toBuffer();
          peer.scheduleEvent(
              () -> {
                if (links.contains(peer)) {
                  peer.replica.onMessage(transportKey, MessageCodec.decodeMessage(frame));
                }
              });
        }
      }
    }

    @Override
    public void syncStorage(byte @Nullable [] nextSignerState, Runnable onDurable) {
      scheduleEvent(
          () -> {
            signerState = nextSignerState == null ? signerState : nextSignerState;
            onDurable.run();
          });
    }

    @Override
    public void saveTrustState(TrustState state) {
      trust = state;
    }

    @Override
    public <T> void runInBackground(Supplier<T> work, Consumer<T> onResult) {
      scheduleEvent(
          () -> {
            store.getPaymentIndex().isOnWorker = true;
            T result = work.get();
            store.getPaymentIndex().isOnWorker = false;
            onResult.accept(result);
          });
    }

    @Override
    public <T> void runWithPriority(Supplier<T> work, Consumer<T> onResult) {
      if (isRecoveryWorkerStalled) {
        scheduleEvent(() -> runWithPriority(work, onResult));
      } else {
        runInBackground(work, onResult);
      }
    }

    @Override
    public void onMessageRejected(PublicKey peer, String messageType, String reason) {
      rejectedTypes.add(messageType);
    }

    @Override
    public void onDisplacedCommit(Certificate certificate) {
      displacedCommits.add(certificate);
    }

    @Override
    public void runSignatureTask(int entryCount, Runnable check, Runnable onFinished) {
      if (!isVerifierStalled) {
        Environment.super.runSignatureTask(entryCount, check, onFinished);
      }
    }

    /** A restart discards the events of the previous replica. */
    private void scheduleEvent(Runnable event) {
      Replica target = replica;
      nextEvents.add(
          () -> {
            if (target == null || target == replica) {
              event.run();
            }
          });
    }

    private void addLink(Host peer) {
      if (!links.contains(peer)) {
        links.add(peer);
        scheduleEvent(() -> replica.onPeerConnected(peer.transportKey));
      }
    }

    void removeLink(Host peer) {
      if (links.remove(peer)) {
        replica.onPeerDisconnected(peer.transportKey);
        peer.removeLink(this);
      }
    }

    private Replica createReplica() {
      return new Replica(
          new ReplicaSetup(
              ReplicaConfig.DEFAULT,
              trust,
              transportKey,
              List.of(createKey("replica", bank)),
              signerState,
              store,
              this,
              this));
    }
  }
}

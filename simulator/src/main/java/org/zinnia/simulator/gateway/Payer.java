package org.zinnia.simulator.gateway;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientStatus;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.JournalBehindException;
import org.zinnia.client.QueryClient;
import org.zinnia.client.SequenceConflictException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.Trace;

/**
 * A program that pays through the client library and does, at random, all that docs/gateway.md
 * allows.
 */
public final class Payer implements AutoCloseable {
  /** What a payer can do besides submitting an order once. */
  public enum Action {
    CANCEL,
    PAY_AGAIN,
    REPEAT_KEY,
    RESTART,
    LOSE_JOURNAL,
    /** Continues on the other host, while this one keeps sending its open orders. */
    FAIL_OVER,
    FAIL_BACK,
    REVOKE,
    PROVE_UNUSED,
    RECEIVE_REVERSAL
  }

  /** The host that the application does not use at present. */
  private record OtherHost(JournalDirectory journal, ClientProcess process, GatewayClient client) {}

  private static final int MAXIMUM_TICK_MILLIS = 500;
  private static final int MAXIMUM_AMOUNT = 80;
  private static final int MAXIMUM_OPEN_COUNT = 12;

  private final GatewayNetwork network;
  private final Cluster cluster;
  private final RandomGenerator random;
  private final int bank;
  private final boolean losesJournals;
  private final List<PaymentOrder> orders = new ArrayList<>();
  private final Set<Action> actions = EnumSet.noneOf(Action.class);
  private final List<String> wrongAnswers = new ArrayList<>();
  private JournalDirectory journal = new JournalDirectory();
  private int gatewayId;
  private int sideIndex;
  private ClientProcess process;
  private GatewayClient client;
  private @Nullable OtherHost otherHost;
  private int hostIndex;
  private int tickGeneration;
  private boolean isActive = true;

  public Payer(GatewayNetwork network) {
    this.network = network;
    cluster = network.getCluster();
    random = network.getRandom();
    bank = random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT);
    losesJournals = random.nextBoolean();
    gatewayId = SimulatedConsortium.getLibraryGatewayId(bank, 0);
    process = createProcess();
    client = openClient();
    scheduleTick();
  }

  /** From now on it only waits for the outcomes of its open orders. */
  public void stopOrders() {
    isActive = false;
  }

  public List<PaymentOrder> getOrders() {
    return Collections.unmodifiableList(orders);
  }

  public List<PaymentOrder> listOpenOrders() {
    return orders.stream().filter(order -> order.state == PaymentOrder.State.OPEN).toList();
  }

  public Set<Action> getActions() {
    return Collections.unmodifiableSet(actions);
  }

  /** Returns the results that were wrong by the client's own knowledge. */
  public List<String> getWrongAnswers() {
    return Collections.unmodifiableList(wrongAnswers);
  }

  public ClientStatus getStatus() {
    return client.getStatus();
  }

  /** Asks as a new process that knows only the genesis, like a command. */
  public @Nullable Receipt readTransfer(EntryContent content) {
    ClientProcess command = new ClientProcess(network, () -> sideIndex);
    return readReceipt(command, content.gatewayId(), content.sequence());
  }

  @Override
  public void close() {
    if (otherHost != null) {
      otherHost.process.terminate();
      otherHost.client.close();
      otherHost.journal.close();
    }
    process.terminate();
    client.close();
    journal.close();
  }

  /** The two hosts are on different sides of a split. */
  private ClientProcess createProcess() {
    int index = hostIndex;
    return new ClientProcess(network, () -> sideIndex ^ index);
  }

  private void scheduleTick() {
    int generation = ++tickGeneration;
    process.scheduleAfter(
        random.nextInt(1, MAXIMUM_TICK_MILLIS),
        () -> {
          if (generation == tickGeneration) {
            runTick();
          }
        });
  }

  private void runTick() {
    scheduleTick();
    try {
      client.awaitJournalCheck(Duration.ZERO);
    } catch (JournalBehindException exception) {
      recordStop(exception);
      return;
    } catch (InvalidDataException exception) {
      cluster.getTrace().recordEvent(this, "refused: " + exception.getMessage());
    } catch (InterruptedException exception) {
      Thread.currentThread().interrupt();
    }
    if (process.getRuntime().findEpochConflict() != null) {
      return;
    }
    try {
      listOpenOrders().forEach(this::followOrder);
      if (isActive) {
        runRandomAction();
      }
    } catch (RejectedExecutionException exception) {
      recordStop(exception);
    }
  }

  private void runRandomAction() {
    List<PaymentOrder> open = listOpenOrders();
    int draw = random.nextInt(100);
    if (draw < 45 && open.size() < MAXIMUM_OPEN_COUNT) {
      createOrder();
    } else if (draw < 60 && !open.isEmpty()) {
      cancelOrder(open.get(random.nextBoolean() ? open.size() - 1 : random.nextInt(open.size())));
    } else if (draw < 70) {
      sideIndex = 1 - sideIndex;
    } else if (draw < 78 && !orders.isEmpty()) {
      repeatKey(orders.get(random.nextInt(orders.size())));
    } else if (draw < 82) {
      restartProcess(Action.RESTART, false);
    } else if (draw < 85) {
      journal.takeBackup();
    } else if (draw < 93 && losesJournals) {
      switchHost();
    } else if (draw < 99 && losesJournals) {
      restartProcess(Action.LOSE_JOURNAL, true);
    } else if (draw == 99
        && !losesJournals
        && !hasRevoked()
        && !cluster.getOptions().malicious().contains(bank)) {
      restartProcess(Action.REVOKE, false);
    }
  }

  private void createOrder() {
    PaymentOrder order =
        new PaymentOrder(
            new Operation.Transfer(
                Ids.createAccountId(bank, random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
                Ids.createAccountId(
                    random.nextInt(SimulatedConsortium.TRADING_BANK_COUNT),
                    random.nextInt(SimulatedConsortium.ACCOUNTS_PER_BANK)),
                1 + random.nextInt(MAXIMUM_AMOUNT),
                new UUID(-1, orders.size()),
                random.nextInt(4) == 0
                    ? cluster.getWallClockMillis() + random.nextInt(3_000)
                    : null),
            gatewayId);
    orders.add(order);
    submitOrder(order);
  }

  private void submitOrder(PaymentOrder order) {
    order.state = PaymentOrder.State.OPEN;
    order.gatewayId = gatewayId;
    order.submission = client.submit(order.toString(), order.transfer);
    order.sequence = order.submission.getSequence();
    cluster
        .getTrace()
        .record(Trace.Level.COMMITS, this, () -> "submitted " + order + " as #" + order.sequence);
  }

  private void cancelOrder(PaymentOrder order) {
    if (order.gatewayId == gatewayId) {
      recordAction(Action.CANCEL, order);
      try {
        order.submission = client.cancel(order.sequence);
      } catch (IllegalArgumentException ambiguous) {
        client.cancel(Objects.requireNonNull(order.submission));
      }
    }
  }

  /** Idempotency keys do not carry over to another gateway. */
  private void repeatKey(PaymentOrder order) {
    if (order.gatewayId == gatewayId) {
      recordAction(Action.REPEAT_KEY, order);
      submitOrder(order);
    }
  }

  private void followOrder(PaymentOrder order) {
    Submission submission = order.submission;
    if (order.gatewayId != gatewayId || submission == null) {
      followRevokedOrder(order);
      return;
    }
    Receipt current = submission.getCurrentResult().receipt();
    if (current != null
        && !current.blockProof().isFinal()
        && process.getRuntime().getHistory().classifyBlockProof(current.blockProof())
            == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH
        && current.getEpoch() < client.getStatus().epoch()) {
      wrongAnswers.add(
          "at %d ms, %s is %s by a saved receipt of closed epoch %d"
              .formatted(process.getNowMillis(), order, current.outcome(), current.getEpoch()));
    }
    CompletableFuture<SubmissionResult> result = submission.getFinal();
    if (result.state() == Future.State.SUCCESS) {
      acceptFinalReceipt(order, Objects.requireNonNull(result.resultNow().receipt()));
    } else if (result.isDone() && result.exceptionNow() instanceof SequenceConflictException) {
      payAgain(order);
    } else if (result.isDone()) {
      submitOrder(order);
    }
  }

  private void followRevokedOrder(PaymentOrder order) {
    order.sequence = Objects.requireNonNull(order.submission).getContent().sequence();
    if (order.sequence == Submission.NO_SEQUENCE) {
      payAgain(order);
      return;
    }
    Receipt receipt = readReceipt(process, order.gatewayId, order.sequence);
    if (receipt != null && receipt.blockProof().isFinal()) {
      acceptFinalReceipt(order, receipt);
    } else if (receipt == null
        && process.callBlocking(
                () -> createQueries(process).proveUnused(order.gatewayId, order.sequence))
            != null) {
      recordAction(Action.PROVE_UNUSED, order);
      payAgain(order);
    }
  }

  private void acceptFinalReceipt(PaymentOrder order, Receipt receipt) {
    cluster
        .getTrace()
        .record(
            Trace.Level.COMMITS,
            this,
            () ->
                "%s is final as #%d: %s"
                    .formatted(order, receipt.content().sequence(), receipt.outcome()));
    order.finalReceipts.add(receipt);
    if (receipt.outcome() == Outcome.APPLIED) {
      order.state = PaymentOrder.State.PAID;
    } else if (isActive && random.nextInt(3) > 0) {
      payAgain(order);
    } else {
      order.state = PaymentOrder.State.UNPAID;
    }
  }

  private void payAgain(PaymentOrder order) {
    order.attemptCount++;
    recordAction(Action.PAY_AGAIN, order);
    submitOrder(order);
  }

  /** Only two records that close one epoch differently may stop this payer's client. */
  private void recordStop(RuntimeException exception) {
    if (process.getRuntime().findEpochConflict() == null) {
      wrongAnswers.add(
          "at %d ms, the client stopped: %s"
              .formatted(process.getNowMillis(), exception.getMessage()));
    }
    tickGeneration++;
  }

  private void restartProcess(Action action, boolean losesJournal) {
    recordAction(action, "gateway " + Ids.formatGatewayId(gatewayId));
    journal.loseQueuedWrites();
    process.terminate();
    client.close();
    if (losesJournal) {
      journal.restoreBackup();
      cluster.recordSecondJournal(gatewayId);
    } else if (action == Action.REVOKE) {
      journal.close();
      journal = new JournalDirectory();
      gatewayId = SimulatedConsortium.getLibraryGatewayId(bank, 1);
    }
    if (!startProcess()) {
      return;
    }
    if (hasRevoked()) {
      // Every attempt has the admin's first number, so it executes once.
      GatewayClient.builder(
              process.getRuntime(), ClientProcess.createCredentials(Ids.createAdminId(bank)))
          .open()
          .submit(new Operation.RevokeGateway(SimulatedConsortium.getLibraryGatewayId(bank, 0)));
    }
    resumeOrders(losesJournal);
  }

  private void switchHost() {
    OtherHost next = otherHost;
    otherHost = new OtherHost(journal, process, client);
    hostIndex = 1 - hostIndex;
    recordAction(hostIndex == 0 ? Action.FAIL_BACK : Action.FAIL_OVER, "host " + hostIndex);
    if (next == null) {
      journal = journal.copyBackup();
      cluster.recordSecondJournal(gatewayId);
    } else {
      journal = next.journal;
      process = next.process;
      client = next.client;
    }
    if (next != null || startProcess()) {
      try {
        resumeOrders(true);
      } catch (RejectedExecutionException exception) {
        recordStop(exception);
      }
    }
  }

  /** Returns false if the client cannot open. */
  private boolean startProcess() {
    process = createProcess();
    try {
      client = openClient();
      return true;
    } catch (UnavailableException exception) {
      cluster.getTrace().recordEvent(this, "stopped: " + exception.getMessage());
      tickGeneration++;
      return false;
    }
  }

  private void resumeOrders(boolean repeatsFinished) {
    List<PaymentOrder> repeated = new ArrayList<>(orders);
    Collections.shuffle(repeated, random);
    repeated.stream()
        .filter(
            order ->
                order.state == PaymentOrder.State.OPEN || (repeatsFinished && random.nextBoolean()))
        .forEach(this::repeatKey);
    scheduleTick();
  }

  private GatewayClient openClient() {
    GatewayListener listener =
        new GatewayListener() {
          @Override
          public void onReversal(Submission submission, ReversalProof proof) {
            recordAction(
                Action.RECEIVE_REVERSAL,
                "#" + submission.getSequence() + " " + proof.getDisposition());
          }
        };
    return GatewayClient.builder(process.getRuntime(), ClientProcess.createCredentials(gatewayId))
        .setJournalDirectory(journal.getPath())
        .setListener(listener)
        .open();
  }

  private @Nullable Receipt readReceipt(ClientProcess reader, int senderId, long sequence) {
    QueryClient.TransferReading reading =
        reader.callBlocking(() -> createQueries(reader).getTransfer(senderId, sequence));
    return reading == null ? null : reading.receipt();
  }

  private QueryClient createQueries(ClientProcess reader) {
    return new QueryClient(reader.getRuntime(), ClientProcess.createCredentials(gatewayId));
  }

  private boolean hasRevoked() {
    return gatewayId != SimulatedConsortium.getLibraryGatewayId(bank, 0);
  }

  private void recordAction(Action action, Object subject) {
    actions.add(action);
    cluster.getTrace().record(Trace.Level.COMMITS, this, () -> action + " " + subject);
  }

  @Override
  public String toString() {
    return "payer";
  }
}

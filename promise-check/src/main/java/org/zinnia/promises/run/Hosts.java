package org.zinnia.promises.run;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.client.Client;
import org.zinnia.promises.client.CommandClient;
import org.zinnia.promises.client.Conversions;
import org.zinnia.promises.client.HttpGatewayClient;
import org.zinnia.promises.client.Identities;
import org.zinnia.promises.client.LibraryClient;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Event.Action;
import org.zinnia.promises.record.Order;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.testbed.layout.ClusterDirectory;

/** The clients of the paying banks, and their faults. */
final class Hosts {
  static final int HOST_COUNT = 4;

  /** Each host has its own gateway, and the others are for {@link Controls}. */
  static final int GATEWAYS_PER_BANK = HOST_COUNT + 28;

  private static final int MAXIMUM_OPEN_LOOKUP_COUNT = 20;

  final List<Integer> banks;
  final List<Integer> honestReplicas;
  final List<LibraryClient> libraries;
  final CommandClient commands;
  final HttpGatewayClient httpGateway;

  /** Whether only the library hosts run, each of which reaches one side of a fork. */
  volatile boolean isForkIsolated;

  /** No host has a fault while another thread than that of the hosts' faults holds this. */
  final Lock faultLock = new ReentrantLock(/* fair= */ true);

  private @Nullable Receipt presentedReceipt;
  private final Recorder recorder;
  private final Random random;
  private final Map<Client, BankSet> forkCuts = new HashMap<>();
  private final Map<Client, BankSet> faultCuts = new HashMap<>();

  Hosts(
      ClusterDirectory cluster, Recorder recorder, List<Integer> banks, BankSet honest, long seed) {
    this.recorder = recorder;
    this.banks = banks;
    honestReplicas = Conversions.toList(honest);
    random = new Random(seed * 0x9E3779B97F4A7C15L + 1);
    libraries =
        List.of(
            new LibraryClient(new Identities(cluster, 1), recorder::recordEvent),
            new LibraryClient(new Identities(cluster, 2), recorder::recordEvent));
    commands = new CommandClient(new Identities(cluster, 3), recorder::recordEvent);
    httpGateway =
        new HttpGatewayClient(new Identities(cluster, 4), banks.getFirst(), recorder::recordEvent);
  }

  List<Client> listClients() {
    List<Client> clients = new ArrayList<>(libraries);
    if (!isForkIsolated) {
      clients.addAll(List.of(commands, httpGateway));
    }
    return clients;
  }

  List<Recorder.Feed> listFeeds(Client client) {
    return List.of(Action.FOLLOW_SAVED, Action.FOLLOW_FINAL).stream()
        .flatMap(
            action ->
                banks.stream()
                    .filter(bank -> client.supportsAction(action, bank))
                    .map(bank -> new Recorder.Feed(client.getName(), action, bank)))
        .toList();
  }

  /** Resumes the feeds from their stored cursors. */
  synchronized void startClient(Client client) throws IOException {
    // No request may precede the cut.
    synchronized (recorder) {
      if (!listClients().contains(client) || !recorder.startClient(client)) {
        return;
      }
      sendCut(client);
    }
    for (Recorder.Feed feed : listFeeds(client)) {
      Event.Batch batch = recorder.findLastBatch(feed);
      recorder.sendRequest(
          client, feed.action(), feed.bank(), null, null, batch == null ? "" : batch.cursor());
    }
    sendPresentedReceipt(client);
  }

  /** Each library host asks for the proof of {@code receipt}, also after each restart. */
  synchronized void presentReceipt(Receipt receipt) {
    presentedReceipt = receipt;
    libraries.forEach(this::sendPresentedReceipt);
  }

  /** Library host {@code i} does not reach the replicas in {@code cuts[i]}. */
  synchronized void setForkCuts(List<BankSet> cuts, boolean isIsolated)
      throws IOException, InterruptedException {
    isForkIsolated = isIsolated;
    for (Client client : List.of(commands, httpGateway)) {
      if (isIsolated) {
        killClient(client);
      } else {
        startClient(client);
      }
    }
    for (int index = 0; index < libraries.size(); index++) {
      forkCuts.put(libraries.get(index), cuts.get(index));
      sendCut(libraries.get(index));
    }
  }

  Duration selectFaultInterval() {
    return Duration.ofSeconds(1L << random.nextInt(5));
  }

  /** Kills, pauses or cuts off one client, and ends that fault again. */
  void injectFault(BankSet allReplicas) throws IOException, InterruptedException {
    List<Client> clients = listClients();
    Client client = clients.get(random.nextInt(clients.size()));
    long durationMillis = List.of(0, 500, 2000, 6000).get(random.nextInt(4));
    int choice = random.nextInt(4);
    if (choice == 0 && client instanceof LibraryClient library) {
      recorder.recordEvent(new Event.Fault("pause " + client.getName()));
      library.sendSignal("STOP");
      Thread.sleep(durationMillis);
      library.sendSignal("CONT");
    } else if (choice == 1 && client instanceof LibraryClient) {
      BankSet cut = allReplicas.filter(_ -> random.nextInt(3) > 0);
      recorder.recordEvent(new Event.Fault("cut " + client.getName() + " off from " + cut));
      setFaultCut(client, cut);
      Thread.sleep(durationMillis);
      setFaultCut(client, BankSet.EMPTY);
    } else {
      recorder.recordEvent(new Event.Fault("kill " + client.getName()));
      List<Event.Request> abandoned = killClient(client);
      Thread.sleep(durationMillis / 2);
      startClient(client);
      for (Event.Request request : abandoned) {
        if (request.action() == Action.SUBMIT && request.order() != null) {
          repeatOrCancel(request.order());
        }
      }
      repeatControls();
    }
  }

  Client selectLibrary() {
    return libraries.get(random.nextInt(libraries.size()));
  }

  void readBalance(int replica) {
    int bank = banks.getFirst();
    recorder.sendRequest(selectLibrary(), Action.READ_BALANCE, bank, null, replica, bank + ":0");
  }

  /** Makes {@code client} wait after each batch of a feed. A restart can end that. */
  void delayFeeds(Client client, long delayMillis) {
    recorder.sendRequest(
        client, Action.DELAY_FEEDS, banks.getFirst(), null, null, Long.toString(delayMillis));
  }

  /** Returns whether the last batch of every feed is complete up to {@code height}. */
  boolean hasCompleteFeeds(long height) {
    return listClients().stream()
        .flatMap(client -> listFeeds(client).stream())
        .map(recorder::findLastBatch)
        .allMatch(batch -> batch != null && batch.completeHeight() >= height);
  }

  /** Looks the newest saved order up at {@code replica}, unless too many such lookups are open. */
  void findNewestOrder(Client client, int replica) {
    Order order = recorder.findNewestSavedOrder();
    if (order != null
        && recorder.listOpenRequests(client).stream()
                .filter(
                    request ->
                        request.action() == Action.FIND_KEY
                            && Integer.valueOf(replica).equals(request.replica()))
                .count()
            < MAXIMUM_OPEN_LOOKUP_COUNT) {
      recorder.sendRequest(client, Action.FIND_KEY, Workload.getBank(order), order, replica, "");
    }
  }

  /** Repeats each admin entry that has no final result. */
  void repeatControls() {
    recorder.listUndecidedControls().forEach(entry -> recorder.sendControl(selectLibrary(), entry));
  }

  /** Does what any host of the bank may do with an order whose outcome is unknown. */
  void repeatOrCancel(Order order) {
    recorder.sendRequest(
        selectLibrary(),
        random.nextInt(4) == 0 ? Action.CANCEL : Action.SUBMIT,
        Workload.getBank(order),
        order,
        null,
        "");
  }

  private synchronized List<Event.Request> killClient(Client client) throws InterruptedException {
    return recorder.killClient(client);
  }

  private synchronized void setFaultCut(Client client, BankSet cut) {
    faultCuts.put(client, cut);
    sendCut(client);
  }

  private void sendPresentedReceipt(Client client) {
    Receipt receipt = presentedReceipt;
    if (receipt != null && libraries.contains(client)) {
      int bank = Ids.getGatewayBank(receipt.content().gatewayId());
      recorder.sendRequest(
          client, Action.PRESENT_RECEIPT, bank, null, null, Conversions.encodeReceipt(receipt));
    }
  }

  private void sendCut(Client client) {
    BankSet cut =
        forkCuts
            .getOrDefault(client, BankSet.EMPTY)
            .union(faultCuts.getOrDefault(client, BankSet.EMPTY));
    if (client.supportsAction(Action.CUT_LINKS, 0)) {
      String replicas =
          Conversions.toList(cut).stream().map(String::valueOf).collect(Collectors.joining(","));
      recorder.sendRequest(client, Action.CUT_LINKS, 0, null, null, replicas);
    }
  }
}

package org.zinnia.promises.client;

import static java.util.Objects.requireNonNull;
import static org.zinnia.promises.client.LibraryHost.printEvent;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.LongSupplier;
import org.zinnia.client.AccountListing;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.EventFeed;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Execution;
import org.zinnia.promises.record.Order;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/** Executes one blocking request of a {@link LibraryHost}. */
record LibraryReader(
    ClientRuntime runtime,
    QueryClient queries,
    Event.Request request,
    LongSupplier feedDelayMillis) {
  private static final long RETRY_MILLIS = 300;

  @FunctionalInterface
  private interface BlockingCall<T> {
    T executeCall() throws InterruptedException;
  }

  void executeRequest() throws IOException, InterruptedException {
    switch (request.action()) {
      case FIND_KEY, FIND_REFERENCE -> findPayment(requireNonNull(request.order()));
      case PRESENT_RECEIPT -> presentReceipt(Conversions.decodeReceipt(request.argument()));
      case READ_BALANCE -> readBalance();
      case READ_PROVEN_BALANCE -> {
        QueryClient.ProvenAccount account =
            requireNonNull(queries.getProvenAccount(Conversions.parseAccount(request.argument())));
        printProvenBalances(
            Map.of(request.argument(), account.proof().getBalance()),
            account.checkpoint(),
            account.isStale());
      }
      case LIST_ACCOUNTS -> {
        AccountListing listing = queries.listProvenAccounts();
        Map<String, Long> balances = new TreeMap<>();
        listing
            .getAccounts()
            .forEach(
                proof -> balances.put(Ids.formatAccountId(proof.accountId()), proof.getBalance()));
        printProvenBalances(balances, listing.getCheckpoint(), listing.isStale());
      }
      case READ_STATUS -> {
        Wire.GetStatusResponse status = queries.getStatus();
        printEvent(
            new Event.Status(
                request.id(),
                formatState(status.getView()),
                status.getView().getEpoch(),
                status.getWritable(),
                status.getProvenFaultyBanksList()));
      }
      case FOLLOW_SAVED, FOLLOW_FINAL -> followFeed();
      case READ_HISTORY -> readHistory(Long.parseLong(request.argument()));
      default -> throw new IllegalArgumentException(request.action() + " is no read");
    }
  }

  private void findPayment(Order order) {
    PaymentLookup lookup =
        request.action() == Event.Action.FIND_KEY
            ? queries.findPayment(order.key(), Instant.ofEpochMilli(order.createdMillis()))
            : queries.findPaymentByReference(UUID.fromString(order.transfer().reference()));
    Execution execution = Conversions.toOptionalExecution(lookup.receipt());
    printEvent(
        new Event.Result(
            request.id(),
            execution == null ? Event.Verdict.NOT_FOUND : Event.Verdict.EXECUTED,
            execution,
            null,
            ""));
  }

  /** Repeats the call until the replicas have a proof for the displaced {@code receipt}. */
  private void presentReceipt(Receipt receipt) throws InterruptedException {
    while (true) {
      QueryClient.ReceiptStatus status =
          retryCall(() -> Optional.ofNullable(queries.submitReceipt(receipt))).orElse(null);
      if (status != null && status.reversal() != null) {
        printEvent(Conversions.toReversal(status.reversal(), runtime.getHistory()));
        printEvent(new Event.Result(request.id(), Event.Verdict.DROPPED, ""));
        return;
      }
      Thread.sleep(RETRY_MILLIS);
    }
  }

  private void readBalance() {
    Wire.GetAccountResponse response =
        queries.getAccount(Conversions.parseAccount(request.argument()));
    Wire.ReplicaView view = response.getView();
    printEvent(
        new Event.Balances(
            request.id(),
            Map.of(request.argument(), response.getAccount().getBalance()),
            view.getEpoch(),
            view.getHeight(),
            view.getStale(),
            formatState(view)));
  }

  private void printProvenBalances(
      Map<String, Long> balances, Certificate checkpoint, boolean isStale) {
    printEvent(
        new Event.Balances(
            request.id(),
            balances,
            checkpoint.statement().epoch(),
            checkpoint.statement().getHeight(),
            isStale,
            ""));
  }

  /** Is the loop of docs/event-feed.md, with the record as the books. */
  private void followFeed() throws IOException, InterruptedException {
    Wire.EventCursor cursor =
        Wire.EventCursor.parseFrom(Base64.getDecoder().decode(request.argument()));
    while (true) {
      try (EventFeed feed =
          queries.watchEvents(cursor, request.action() == Event.Action.FOLLOW_SAVED)) {
        while (true) {
          EventFeed.Batch batch = retryCall(feed::readBatch);
          printEvent(
              new Event.Batch(
                  request.id(),
                  batch.transfers().stream().map(Conversions::toExecution).toList(),
                  batch.reversals().stream()
                      .map(proof -> Conversions.toReversal(proof, runtime.getHistory()))
                      .toList(),
                  batch.mayRepeat(),
                  null,
                  batch.hasMoreReversals() ? 0 : batch.completeHeight(),
                  encodeCursor(batch.cursor())));
          Thread.sleep(feedDelayMillis.getAsLong());
        }
      } catch (LostBranchException lost) {
        cursor = lost.getCursor();
        printEvent(
            new Event.Batch(
                request.id(),
                List.of(),
                List.of(),
                true,
                lost.getHeight(),
                0,
                encodeCursor(cursor)));
      }
    }
  }

  private void readHistory(long height) throws InterruptedException {
    List<Execution> transfers = new ArrayList<>();
    try (EventFeed feed = queries.watchAttempts(Wire.EventCursor.getDefaultInstance())) {
      for (long completeHeight = 0; completeHeight < height; ) {
        EventFeed.Batch batch = retryCall(feed::readBatch);
        batch.transfers().stream()
            .map(Conversions::toExecution)
            .filter(execution -> execution.id().startsWith(request.bank() + "/"))
            .forEach(transfers::add);
        completeHeight = batch.completeHeight();
      }
    }
    printEvent(new Event.History(request.id(), transfers));
  }

  private static <T> T retryCall(BlockingCall<T> call) throws InterruptedException {
    while (true) {
      try {
        return call.executeCall();
      } catch (UnavailableException _) {
        Thread.sleep(RETRY_MILLIS);
      }
    }
  }

  private static String encodeCursor(Wire.EventCursor cursor) {
    return Base64.getEncoder().encodeToString(cursor.toByteArray());
  }

  private static String formatState(Wire.ReplicaView view) {
    return view.getState().name().replace("REPLICA_STATE_", "");
  }
}

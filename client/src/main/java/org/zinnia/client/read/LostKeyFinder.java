package org.zinnia.client.read;

import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;

/**
 * Finds the payments that the commands of releases up to 0.3.0 made under keys which no import has
 * bound. Their only trace is the reference that those commands derived from the gateway and the
 * key. Runs on the caller's loop.
 */
public final class LostKeyFinder {
  /** A finished import cancels this idempotency key last. */
  public static final String IMPORT_MARKER_KEY = "zinnia:journal-import-finished";

  /** A younger order is not from before the upgrade. */
  private static final long MINIMUM_UPGRADE_MILLIS = 10_000;

  /** How far the clock that dates an order may be ahead of block time. */
  private static final long CLOCK_TOLERANCE_MILLIS = 60_000;

  private static final long FAN_OUT_DELAY_MILLIS = 1_000;

  private final Caller caller;
  private final RuntimeCore runtime;
  private final ClientLoop loop;
  private final int gatewayId;
  private final PaymentFinder finder;
  private final Supplier<List<Integer>> bankLister;

  /** No order of an old release has a later creation time. */
  private long latestCreationMillis = Long.MAX_VALUE;

  /** The gateways that have sent old entries, or null while they are unknown. */
  private @Nullable List<Integer> oldGatewayIds;

  /** {@code bankLister} returns the banks to ask, best first. */
  public LostKeyFinder(
      Caller caller, int gatewayId, PaymentFinder finder, Supplier<List<Integer>> bankLister) {
    this.caller = caller;
    runtime = caller.getRuntime();
    loop = caller.getLoop();
    this.gatewayId = gatewayId;
    this.finder = finder;
    this.bankLister = bankLister;
  }

  /** Returns the reference that the old commands gave a transfer without one. */
  public static UUID deriveReference(int gatewayId, String idempotencyKey) {
    return UUID.nameUUIDFromBytes(
        (gatewayId + ":" + idempotencyKey).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns false if {@code payment} precedes the order, and so is an earlier use of its key. */
  public static boolean canBePaymentOfOrder(Receipt payment, long createdMillis) {
    return createdMillis <= computeLatestCreation(payment.blockProof().header());
  }

  /** Asks one replica for block 1, so that on most chains no order ever waits for a search. */
  public void prefetchFirstHeader() {
    if (runtime.getHistory().hasAllRecords()) {
      requestFirstHeader(bankLister.get().getFirst());
    }
  }

  /** Returns false if an order of {@code createdMillis} is known to be from after the upgrade. */
  public boolean canPrecedeUpgrade(long createdMillis) {
    if (createdMillis > latestCreationMillis
        || createdMillis > runtime.getClock().millis() - MINIMUM_UPGRADE_MILLIS) {
      return false;
    }
    EpochHistory history = runtime.getHistory();
    BlockHeader start = history.getStartHeader(history.getEpoch());
    if (start.height() > 0 && !start.isLegacy()) {
      recordLaterBlock(start);
    }
    return createdMillis <= latestCreationMillis;
  }

  /**
   * Returns the old payment of each key that has one and is unused.
   *
   * @param creationTimes in milliseconds, by idempotency key
   */
  public CompletableFuture<Map<String, Receipt>> findPayments(Map<String, Long> creationTimes) {
    return listOldGateways()
        .thenComposeAsync(senderIds -> findReferences(senderIds, creationTimes), loop)
        .thenComposeAsync(this::removeUsedKeys, loop);
  }

  private CompletableFuture<Map<String, Receipt>> findReferences(
      List<Integer> senderIds, Map<String, Long> creationTimes) {
    List<String> keys =
        creationTimes.entrySet().stream()
            .filter(order -> order.getValue() <= latestCreationMillis)
            .map(Map.Entry::getKey)
            .toList();
    List<UUID> references =
        senderIds.stream()
            .flatMap(senderId -> keys.stream().map(key -> deriveReference(senderId, key)))
            .toList();
    return finder
        .findPaymentsByReference(caller.getBank(), references)
        .thenApply(
            lookups -> {
              Map<String, Receipt> payments = new HashMap<>();
              Iterator<PaymentLookup> results = lookups.iterator();
              for (int senderId : senderIds) {
                for (String key : keys) {
                  Receipt payment = results.next().receipt();
                  if (payment != null
                      && payment.content().gatewayId() == senderId
                      && payment.content().id().isSequence()
                      && canBePaymentOfOrder(
                          payment, Objects.requireNonNull(creationTimes.get(key)))) {
                    payments.putIfAbsent(key, payment);
                  }
                }
              }
              return payments;
            });
  }

  /** A used key keeps its own result. */
  private CompletableFuture<Map<String, Receipt>> removeUsedKeys(Map<String, Receipt> payments) {
    List<String> keys = List.copyOf(payments.keySet());
    return finder
        .findPayments(keys.stream().map(EntryId::fromKey).toList(), /* createdAt= */ null)
        .thenApply(
            lookups -> {
              for (int index = 0; index < keys.size(); index++) {
                if (lookups.get(index).receipt() != null) {
                  payments.remove(keys.get(index));
                }
              }
              return payments;
            });
  }

  /**
   * One replica's proof of block 1 shows for good that a chain has no old entries. There is none
   * before the first final block, and a compact history cannot verify it without a download.
   */
  private CompletableFuture<List<Integer>> listOldGateways() {
    if (oldGatewayIds != null) {
      return CompletableFuture.completedFuture(oldGatewayIds);
    }
    CompletableFuture<@Nullable BlockHeader> firstHeader =
        runtime.getHistory().hasAllRecords()
            ? findFirstAnswer(this::requestFirstHeader).handle((header, failure) -> header)
            : CompletableFuture.completedFuture(null);
    return firstHeader.thenComposeAsync(
        header ->
            header == null || header.isLegacy()
                ? listGatewaysIfUpgraded(/* isUpgraded= */ header != null)
                : CompletableFuture.completedFuture(List.of()),
        loop);
  }

  private CompletableFuture<BlockHeader> requestFirstHeader(int bank) {
    return requestFinalHeader(bank, 1, loop)
        .thenApplyAsync(
            header -> {
              if (!header.isLegacy()) {
                latestCreationMillis = Long.MIN_VALUE;
              }
              return header;
            },
            loop);
  }

  /** The import's marker also shows an upgrade, and bounds its time. */
  private CompletableFuture<List<Integer>> listGatewaysIfUpgraded(boolean isUpgraded) {
    return finder
        .findPayments(List.of(EntryId.fromKey(IMPORT_MARKER_KEY)), /* createdAt= */ null)
        .thenComposeAsync(
            lookups -> {
              Receipt marker = lookups.getFirst().receipt();
              if (marker != null) {
                recordLaterBlock(marker.blockProof().header());
              } else if (!isUpgraded) {
                return CompletableFuture.completedFuture(List.of());
              }
              return findFirstAnswer(this::requestOldGateways)
                  .thenApply(senderIds -> oldGatewayIds = senderIds);
            },
            loop);
  }

  /** Gateways use no sequence number after the upgrade, so any later checkpoint has them all. */
  private CompletableFuture<List<Integer>> requestOldGateways(int bank) {
    Wire.GetGatewayRequest request =
        Wire.GetGatewayRequest.newBuilder()
            .setKnownEpoch(runtime.getHistory().getEpoch())
            .setGatewayId(gatewayId)
            .setWithProof(true)
            .build();
    return caller
        .callReplica(
            bank,
            GatewayServiceGrpc.getGetGatewayMethod(),
            request,
            true,
            Caller.CALL_TIMEOUT_MILLIS)
        .thenComposeAsync(
            response -> {
              caller.acceptView(bank, response.getView());
              EpochHistory history = runtime.getHistory();
              Certificate checkpoint =
                  AccountReading.verifyCheckpoint(response.getCheckpoint(), history);
              InvalidDataException.require(
                  history.hasHonestSigner(checkpoint), "retired keys have signed the checkpoint");
              List<RegistryProof.Gateway> gateways =
                  WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read)
                      .verifyGateways(checkpoint.statement().dataDigest(), gatewayId, history);
              return requestFinalHeader(
                      bank, checkpoint.statement().getHeight(), runtime.getWorkers())
                  .thenApply(
                      header -> {
                        InvalidDataException.require(
                            header.computeId().equals(checkpoint.statement().getBlockId())
                                && !header.isLegacy(),
                            "the checkpoint at height %d is displaced or precedes the upgrade",
                            header.height());
                        return selectOldGateways(gateways);
                      });
            },
            runtime.getWorkers());
  }

  /** The caller's own payment has precedence. */
  private List<Integer> selectOldGateways(List<RegistryProof.Gateway> gateways) {
    return gateways.stream()
        .filter(gateway -> !gateway.usedSequences().isEmpty())
        .map(RegistryProof.Gateway::gatewayId)
        .filter(id -> Ids.getGatewayIndex(id) != 0)
        .sorted(Comparator.comparing(id -> id != gatewayId))
        .toList();
  }

  /** {@code verifier} must not be the loop if the proof can need omitted epoch records. */
  private CompletableFuture<BlockHeader> requestFinalHeader(
      int bank, long height, Executor verifier) {
    Wire.GetBlockProofRequest request =
        Wire.GetBlockProofRequest.newBuilder()
            .setKnownEpoch(runtime.getHistory().getEpoch())
            .setHeight(height)
            .build();
    return caller
        .callReplica(
            bank,
            GatewayServiceGrpc.getGetBlockProofMethod(),
            request,
            true,
            Caller.CALL_TIMEOUT_MILLIS)
        .thenApplyAsync(
            response -> {
              caller.acceptView(bank, response.getView());
              BlockHeader header = HeaderReader.verifyFinalHeader(runtime, response, height);
              if (header == null) {
                throw new UnavailableException("the block at height " + height + " is not final");
              }
              return header;
            },
            verifier);
  }

  /** Asks the best replica, and all others once that has failed or is late. */
  private <T> CompletableFuture<T> findFirstAnswer(Function<Integer, CompletableFuture<T>> call) {
    List<Integer> banks = bankLister.get();
    CompletableFuture<T> answer = new CompletableFuture<>();
    CompletableFuture<Boolean> fanOutStart = new CompletableFuture<>();
    AtomicInteger openCount = new AtomicInteger(banks.size());
    Consumer<Integer> starter =
        bank ->
            call.apply(bank)
                .whenCompleteAsync(
                    (value, failure) -> {
                      if (failure == null) {
                        answer.complete(value);
                      } else if (openCount.decrementAndGet() == 0) {
                        answer.completeExceptionally(failure);
                      }
                      fanOutStart.complete(true);
                    },
                    loop);
    starter.accept(banks.getFirst());
    loop.scheduleAt(loop.getNowMillis() + FAN_OUT_DELAY_MILLIS, () -> fanOutStart.complete(true));
    fanOutStart.thenRun(
        () -> {
          if (!answer.isDone()) {
            banks.stream().skip(1).forEach(starter);
          }
        });
    return answer;
  }

  /** {@code header} is of a block after the upgrade. */
  private void recordLaterBlock(BlockHeader header) {
    latestCreationMillis = Math.min(latestCreationMillis, computeLatestCreation(header));
  }

  private static long computeLatestCreation(BlockHeader header) {
    return header.timestampMillis() + CLOCK_TOLERANCE_MILLIS;
  }
}

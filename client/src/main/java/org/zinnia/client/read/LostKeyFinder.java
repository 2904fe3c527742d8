package org.zinnia.client.read;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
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
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.BlockVerdict;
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

  private final Caller caller;
  private final RuntimeCore runtime;
  private final ClientLoop loop;
  private final int gatewayId;
  private final PaymentFinder finder;
  private final HedgedCalls calls;
  private final EpochRefresh epochRefresh;

  /** No order of an old release has a later creation time. */
  private long latestCreationMillis = Long.MAX_VALUE;

  /** Whether {@link #latestCreationMillis} has the lowest value that a replica can prove. */
  private boolean isUpgradeBlockProven;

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
    calls = new HedgedCalls(caller, bankLister);
    epochRefresh = new EpochRefresh(caller);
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

  /** Asks one replica for the upgrade block, so that no later order waits for a search. */
  public void prefetchUpgradeBlock() {
    if (runtime.getHistory().hasAllRecords()) {
      requestUpgradeBlock(calls.bankLister().get().getFirst(), /* acceptsCommitted= */ false);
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
    long earliestCreationMillis = Collections.min(creationTimes.values());
    // In an outdated history, the keys of a closed epoch could forge a commit or a checkpoint.
    return epochRefresh
        .refreshIfDue()
        .thenComposeAsync(unused -> listOldGateways(earliestCreationMillis), loop)
        .thenComposeAsync(senderIds -> findReferences(senderIds, creationTimes), loop)
        .thenComposeAsync(this::removeUsedKeys, loop)
        .whenCompleteAsync(
            (payments, failure) -> {
              if (failure != null) {
                // A lookup needs f + 1 replicas, so the retry first asks for the upgrade block.
                oldGatewayIds = null;
                runtime.getEpochs().requestOmittedRecords();
              }
            },
            loop);
  }

  /** Returns whether the best replica claims that a quorum has just confirmed its chain. */
  public CompletableFuture<Boolean> checkReplicaIsCurrent() {
    return calls
        .requestBlockProof(
            calls.bankLister().get().getFirst(),
            Wire.GetBlockProofRequest.newBuilder().setHeight(1))
        .handle(
            (response, failure) ->
                failure == null && !Staleness.isTipStale(response.getView(), runtime.getHistory()));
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
   * Returns no gateway if {@code earliestCreationMillis} is proven to be after the upgrade. A
   * missing proof or marker excludes nothing. A compact history cannot verify the upgrade block
   * without a download.
   */
  private CompletableFuture<List<Integer>> listOldGateways(long earliestCreationMillis) {
    if (oldGatewayIds != null) {
      return CompletableFuture.completedFuture(oldGatewayIds);
    }
    CompletableFuture<Boolean> upgradeProof =
        isUpgradeBlockProven || !runtime.getHistory().hasAllRecords()
            ? CompletableFuture.completedFuture(isUpgradeBlockProven)
            : calls
                .findFirstAnswer(bank -> requestUpgradeBlock(bank, /* acceptsCommitted= */ true))
                .exceptionally(failure -> false);
    return upgradeProof
        .thenComposeAsync(
            isProven -> isProven ? CompletableFuture.completedFuture(null) : recordImportTime(),
            loop)
        .thenComposeAsync(
            unused ->
                earliestCreationMillis <= latestCreationMillis
                    ? calls
                        .findFirstAnswer(this::requestOldGateways)
                        .thenApply(senderIds -> oldGatewayIds = senderIds)
                    : CompletableFuture.completedFuture(List.of()),
            loop);
  }

  /** Fails unless {@code bank} proves the upgrade block, so that another replica is asked. */
  private CompletableFuture<Boolean> requestUpgradeBlock(int bank, boolean acceptsCommitted) {
    return calls
        .requestBlockProof(
            bank, Wire.GetBlockProofRequest.newBuilder().setHeight(1).setSelectsUpgradeBlock(true))
        .thenApplyAsync(
            response -> {
              caller.acceptView(bank, response.getView());
              latestCreationMillis =
                  Math.min(latestCreationMillis, verifyUpgradeBlock(response, acceptsCommitted));
              isUpgradeBlockProven = true;
              return true;
            },
            loop);
  }

  /**
   * Returns the latest creation time of an order that a legacy block can have paid.
   *
   * @param acceptsCommitted whether block 1 need not be final, as a chain can pay before it is
   */
  private long verifyUpgradeBlock(Wire.GetBlockProofResponse response, boolean acceptsCommitted) {
    if (response.getBlockProof().isEmpty()) {
      throw new UnavailableException("the block at height 1 is not committed");
    }
    BlockProof proof = WireCodec.decodeValue(response.getBlockProof(), BlockProof::read);
    BlockVerdict verdict = runtime.getHistory().verifyBlockProof(proof);
    BlockHeader header = proof.header();
    InvalidDataException.require(
        verdict == BlockVerdict.FINAL
            || (acceptsCommitted && verdict == BlockVerdict.SAVED && header.height() == 1),
        "the block at height %d is not proven final",
        header.height());
    if (header.isLegacy()) {
      throw new UnavailableException("the replica has not proven the upgrade block");
    }
    if (header.height() == 1) {
      return Long.MIN_VALUE;
    }
    BlockHeader parent = HeaderReader.verifyFinalHeader(runtime, response.getParentProof());
    if (parent == null || !parent.isLegacy() || !parent.computeId().equals(header.getParentId())) {
      throw new InvalidDataException(
          "the block at height " + header.height() + " has no proven legacy parent");
    }
    return computeLatestCreation(parent);
  }

  /** The import's marker is later than the upgrade. A bank can complete its import without one. */
  private CompletableFuture<Void> recordImportTime() {
    return finder
        .findPayments(List.of(EntryId.fromKey(IMPORT_MARKER_KEY)), /* createdAt= */ null)
        .thenAcceptAsync(
            lookups -> {
              Receipt marker = lookups.getFirst().receipt();
              if (marker != null) {
                recordLaterBlock(marker.blockProof().header());
              }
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
              return calls
                  .requestFinalHeader(bank, checkpoint.statement().getHeight())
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

  /** {@code header} is of a block after the upgrade. */
  private void recordLaterBlock(BlockHeader header) {
    latestCreationMillis = Math.min(latestCreationMillis, computeLatestCreation(header));
  }

  private static long computeLatestCreation(BlockHeader header) {
    return header.timestampMillis() + CLOCK_TOLERANCE_MILLIS;
  }
}

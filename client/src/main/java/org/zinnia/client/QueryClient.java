package org.zinnia.client;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.GrpcFeedTransport;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.AccountReading;
import org.zinnia.client.read.AdminSequenceSearch;
import org.zinnia.client.read.ClosedCheckpointCheck;
import org.zinnia.client.read.FanOut;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.client.read.QueryRouter;
import org.zinnia.client.read.TimeSearch;
import org.zinnia.client.transport.NettyLoop;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * Blocking reads and submissions of evidence. It asks the caller's own replica first and then all
 * others, and verifies whatever has a proof; a method that returns a {@link Wire} message returns
 * one replica's claim. Thread-safe; do not call it from a listener.
 *
 * <p>A method throws {@link InvalidDataException} if most replicas that answer refuse the request
 * or the credentials, and {@link UnavailableException} if none gives a valid answer for another
 * reason.
 */
public final class QueryClient {
  private static final Duration CHECKPOINT_POLL_INTERVAL = Duration.ofMillis(200);
  private static final long CHECKPOINT_TIMEOUT_MILLIS = 10_000;

  /** A listing is repeated after an omission, and if a later checkpoint has a new page. */
  private static final int LISTING_ATTEMPT_COUNT = 4;

  /** An account as of the checkpoint that {@code checkpoint} certifies. */
  public record ProvenAccount(AccountProof proof, Certificate checkpoint, boolean isStale) {}

  /**
   * The proof that a sequence number is unused at {@code checkpoint}, which is of the newest epoch.
   *
   * @param isPermanent whether the gateway is revoked, so that the number can never be used
   * @param isStale whether the replica has marked its answer as stale
   */
  public record UnusedProof(
      RegistryProof registry, Certificate checkpoint, boolean isPermanent, boolean isStale) {}

  /** Exactly one component is set: the receipt with a newer block proof, or its reversal proof. */
  public record ReceiptStatus(@Nullable Receipt inHistory, @Nullable ReversalProof reversal) {}

  /**
   * @param upperBound the committed height. A crash can lose the certificate of a final receipt, so
   *     any block up to it can have been final.
   * @param isCurrent whether it is at least the claim of an active replica that is not stale
   * @param supporterCount how many replicas that are not syncing claim no more
   * @param hasQuorum whether a quorum of the replicas is active
   */
  private record FinalHeight(
      long height, long upperBound, boolean isCurrent, long supporterCount, boolean hasQuorum) {}

  private final RuntimeCore runtime;
  private final @Nullable Credentials credentials;
  private final Caller caller;
  private final QueryRouter router;
  private final PaymentFinder finder;
  private final @Nullable Integer onlyBank;

  /** The committed height at the last {@link #awaitCheckpoint}. A checkpoint below it is stale. */
  private long requiredHeight;

  private int requiredEpoch;

  /** How many calls of {@link #awaitCheckpoint} have yet to learn a current final height. */
  private final AtomicLong unresolvedWaitCount = new AtomicLong();

  /** Without {@code credentials}, transfers, gateways, accounts and events cannot be read. */
  public QueryClient(ClientRuntime runtime, @Nullable Credentials credentials) {
    this(runtime.getCore(), credentials, null);
  }

  private QueryClient(
      RuntimeCore runtime, @Nullable Credentials credentials, @Nullable Integer onlyBank) {
    this.runtime = runtime;
    this.credentials = credentials;
    this.caller = new Caller(runtime, credentials);
    this.onlyBank = onlyBank;
    router = new QueryRouter(caller, credentials, onlyBank);
    finder = new PaymentFinder(caller, router::listNearBanks, /* isPinned= */ onlyBank != null);
  }

  /** Returns a client that asks only the replica of {@code bank}, even if that is excluded. */
  public QueryClient atBank(int bank) {
    runtime.getReplica(bank);
    return new QueryClient(runtime, credentials, bank);
  }

  public Wire.GetStatusResponse getStatus() {
    return Objects.requireNonNull(createStatusFanOut().findAnswer(response -> response));
  }

  /**
   * Returns the highest final height that the caller's own replica or any of a quorum reports. It
   * counts with a proof, or if more replicas report it than may be faulty.
   *
   * @throws UnavailableException if no replica is current, and too few others have caught up
   */
  public long findFinalHeight() {
    FinalHeight result = fetchFinalHeight();
    if (!result.isCurrent && result.supporterCount <= getFaultBound()) {
      throw new UnavailableException(
          "the final height is unknown: no reachable replica is current, and %d that are not syncing report at most height %d"
              .formatted(result.supporterCount, result.height));
    }
    return result.height;
  }

  private FinalHeight fetchFinalHeight() {
    Wire.GetStatusResponse first = getStatus();
    long firstClaim = first.getFinalHeight();
    if (onlyBank != null) {
      return new FinalHeight(
          firstClaim, Math.max(firstClaim, first.getView().getHeight()), true, 1, true);
    }
    List<Wire.GetStatusResponse> statuses = collectStatuses();
    List<Long> claims =
        statuses.stream()
            .map(Wire.GetStatusResponse::getFinalHeight)
            .sorted(Comparator.reverseOrder())
            .toList();
    long finalHeight = claims.stream().skip(getFaultBound()).findFirst().orElse(0L);
    NavigableSet<Long> candidates = new TreeSet<>(claims);
    candidates.add(firstClaim);
    // A binary search that starts at the highest claim, which is usually true.
    List<Long> unproven = List.copyOf(candidates.tailSet(finalHeight, false));
    for (int index = unproven.size() - 1; !unproven.isEmpty(); index = unproven.size() / 2) {
      if (isProvenFinal(unproven.get(index))) {
        finalHeight = unproven.get(index);
        unproven = unproven.subList(index + 1, unproven.size());
      } else {
        unproven = unproven.subList(0, index);
      }
    }
    long height = finalHeight;
    return new FinalHeight(
        height,
        findUpperBound(statuses, height),
        Stream.concat(Stream.of(first), statuses.stream())
            .anyMatch(status -> status.getFinalHeight() <= height && isActive(status.getView())),
        statuses.stream()
            .filter(status -> status.getFinalHeight() <= height)
            .filter(
                status -> status.getView().getState() != Wire.ReplicaState.REPLICA_STATE_SYNCING)
            .count(),
        statuses.stream().filter(status -> isActive(status.getView())).count()
            >= runtime.getHistory().getCommittee().getQuorum());
  }

  /**
   * Waits until a checkpoint covers the blocks that can be final now. That can take 5 s, and longer
   * under a faulty leader. It stops waiting after 10 s, and at once if checkpoints cannot be
   * expected. From then on, this client's proven balances include those blocks or are marked stale.
   */
  public void awaitCheckpoint() {
    FinalHeight finalHeight = updateRequiredHeight();
    // A replica stays active for a moment after a partition, but cannot confirm a read then.
    if (!finalHeight.isCurrent
        || !(finalHeight.hasQuorum
            || (isReadConfirmed(finalHeight.height) && updateRequiredHeight().isCurrent))) {
      unresolvedWaitCount.incrementAndGet();
    }
    long deadlineMillis = runtime.getNowMillis() + CHECKPOINT_TIMEOUT_MILLIS;
    // A replica without a checkpoint reports checkpoint height 0.
    long height = Math.max(getRequiredHeight(), 1);
    while (isCheckpointPending(height) && runtime.getNowMillis() < deadlineMillis) {
      Uninterruptibles.sleepUninterruptibly(CHECKPOINT_POLL_INTERVAL);
    }
  }

  /** Fetches and verifies the newest epoch records that any of a quorum of replicas has. */
  public EpochHistory listEpochs() {
    return router.listEpochs();
  }

  /**
   * Returns verified proofs of misbehavior for every replica key that an epoch record or any seat's
   * replica has one for.
   */
  public List<Proof> listProofs() {
    router.listEpochs();
    List<List<Proof>> answers =
        router
            .createEpochsFanOut()
            .collectAnswers(
                response -> {
                  List<Proof> decoded = WireCodec.decodeProofs(response.getProofsList());
                  decoded.forEach(proof -> proof.verify(runtime.getHistory().getVerifier()));
                  return decoded;
                });
    EpochHistory history = runtime.getHistory();
    List<Proof> candidates = new ArrayList<>();
    history.getRecords().forEach(record -> candidates.addAll(record.getAllProofs()));
    answers.forEach(candidates::addAll);
    // A culprit can sign any number of proofs, also for future epochs and with other keys.
    SetMultimap<Integer, PublicKey> keysByEpoch = HashMultimap.create();
    List<Proof> proofs = new ArrayList<>();
    for (Proof proof : candidates) {
      if (keysByEpoch.putAll(
          Math.min(proof.first().epoch(), history.getEpoch() + 1),
          Sets.filter(Proof.collectKeys(List.of(proof)), key -> history.findBank(key) != null))) {
        proofs.add(proof);
      }
    }
    return proofs;
  }

  /** Looks the key up among the ids of the caller's bank that the ledger retains. */
  public PaymentLookup findPayment(String idempotencyKey) {
    return findPayment(EntryId.fromKey(idempotencyKey));
  }

  /**
   * Like {@link #findPayment(String)}, for an order that the ledger may have forgotten. Replicas
   * then also search what remains of their older index.
   */
  public PaymentLookup findPayment(String idempotencyKey, Instant createdAt) {
    return findPayment(EntryId.fromKey(idempotencyKey), createdAt);
  }

  /** Like {@link #findPayment(String)}, for the payment id itself. */
  public PaymentLookup findPayment(EntryId id) {
    return findPayment(id, null);
  }

  /** Like {@link #findPayment(String, Instant)}, for the payment id itself. */
  public PaymentLookup findPayment(EntryId id, @Nullable Instant createdAt) {
    return awaitLookup(() -> finder.findPayments(List.of(id), createdAt != null)).getFirst();
  }

  /** Like {@link #findPayment(String)}, with one lookup for each key in the same order. */
  public List<PaymentLookup> findPayments(List<String> idempotencyKeys) {
    return findPayments(idempotencyKeys, null);
  }

  /** Like {@link #findPayment(String, Instant)}, with one lookup for each key in the same order. */
  public List<PaymentLookup> findPayments(
      List<String> idempotencyKeys, @Nullable Instant createdAt) {
    List<EntryId> ids = idempotencyKeys.stream().map(EntryId::fromKey).toList();
    return awaitLookup(() -> finder.findPayments(ids, createdAt != null));
  }

  /** Finds the applied transfer to the caller's bank under each id of {@code payingBank}. */
  public List<PaymentLookup> findReceivedPayments(int payingBank, List<EntryId> ids) {
    return awaitLookup(() -> finder.findReceivedPayments(payingBank, ids));
  }

  /** Finds the applied transfers with {@code reference} that the bank has sent or received. */
  public PaymentLookup findPaymentByReference(UUID reference) {
    return findPaymentsByReference(List.of(reference)).getFirst();
  }

  /** Like {@link #findPaymentByReference}, with one lookup for each reference in the same order. */
  public List<PaymentLookup> findPaymentsByReference(List<UUID> references) {
    return awaitLookup(() -> finder.findPaymentsByReference(references));
  }

  /**
   * Returns the verified receipt, or null if no replica has one, which leaves the outcome unknown.
   * The disposition and previous outcome are in {@code response}, unverified.
   */
  public @Nullable TransferReading getTransfer(int gatewayId, EntryId id) {
    router.refreshEpochs();
    EntryKey key = EntryKey.of(gatewayId, id);
    Wire.GetTransferRequest request = PaymentFinder.createTransferRequest(runtime, key).build();
    List<TransferReading> readings = new ArrayList<>();
    // A replica that knows the disposition is preferred.
    TransferReading complete =
        router
            .createFanOut(
                GatewayServiceGrpc.getGetTransferMethod(),
                request,
                Wire.GetTransferResponse::getView)
            .findAnswer(
                response -> {
                  Receipt receipt = PaymentFinder.verifyTransfer(runtime, response, key);
                  if (receipt == null) {
                    return null;
                  }
                  readings.add(new TransferReading(receipt, response));
                  return response.getDispositionUnknown() ? null : readings.getLast();
                });
    return complete != null || readings.isEmpty() ? complete : readings.getFirst();
  }

  /** Like the other overload, for an admin entry or an entry of format versions 1 to 3. */
  public @Nullable TransferReading getTransfer(int gatewayId, long sequence) {
    return getTransfer(gatewayId, EntryId.ofSequence(sequence));
  }

  /**
   * Returns the verified final receipt of each of {@code keys}, which have sequence numbers and are
   * known to be used. It is unavailable if no replica supplies one.
   */
  public List<Receipt> requireFinalReceipts(List<EntryKey> keys) {
    List<Receipt> receipts = new ArrayList<>();
    for (PaymentLookup lookup : awaitLookup(() -> finder.findFinalEntries(keys))) {
      Receipt receipt = lookup.receipt();
      if (receipt == null) {
        throw new UnavailableException(
            "no replica supplies the final receipt of entry " + keys.get(receipts.size()));
      }
      receipts.add(receipt);
    }
    return receipts;
  }

  /** The gateways of a bank as of {@code header}, which has its own CONFIRM certificate. */
  public record ProvenRegistry(BlockHeader header, List<RegistryProof.Gateway> gateways) {}

  /**
   * Returns the gateways of the caller's bank at the highest checkpoint that any replica proves in
   * the newest epoch, or null if that has none.
   */
  public @Nullable ProvenRegistry getProvenRegistry() {
    if (credentials == null) {
      throw new IllegalStateException("getProvenRegistry needs credentials");
    }
    int gatewayId = credentials.gatewayId();
    record Reading(Statement checkpoint, List<RegistryProof.Gateway> gateways) {}
    Reading highest =
        router
            .createRegistryFanOut(gatewayId)
            .collectAnswers(
                response -> {
                  EpochHistory history = runtime.getHistory();
                  Statement checkpoint =
                      AccountReading.verifyCheckpoint(response.getCheckpoint(), history)
                          .statement();
                  return new Reading(
                      checkpoint,
                      WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read)
                          .verifyGateways(checkpoint.dataDigest(), gatewayId, history));
                })
            .stream()
            .filter(reading -> reading.checkpoint.epoch() == router.getEpoch())
            .max(Comparator.comparingLong(reading -> reading.checkpoint.getHeight()))
            .orElse(null);
    BlockHeader header = highest == null ? null : getFinalHeader(highest.checkpoint.getHeight());
    return highest != null
            && header != null
            && header.computeId().equals(highest.checkpoint.getBlockId())
        ? new ProvenRegistry(header, highest.gateways)
        : null;
  }

  /** A verified receipt, and the response that carried it. */
  public record TransferReading(Receipt receipt, Wire.GetTransferResponse response) {}

  /** The response has no gateway if the replica knows none with {@code gatewayId}. */
  public Wire.GetGatewayResponse getGateway(int gatewayId) {
    return readGateways(gatewayId);
  }

  /** Returns the gateways of the caller's bank as of the last checkpoint. */
  public Wire.GetGatewayResponse listGateways() {
    return readGateways(null);
  }

  /**
   * Returns null unless some replica proves that {@code sequence} of a revoked gateway of the
   * caller's bank is unused. The payment may then be made again.
   */
  public @Nullable UnusedProof proveUnused(int gatewayId, long sequence) {
    return findUnusedProof(gatewayId, sequence, true);
  }

  /**
   * Like {@link #proveUnused}, but otherwise returns a proof that the number was unused at some
   * checkpoint. That is <b>no proof of non-payment</b>, since an entry can use it afterwards.
   */
  public @Nullable UnusedProof proveUnusedAtCheckpoint(int gatewayId, long sequence) {
    UnusedProof permanent = proveUnused(gatewayId, sequence);
    return permanent == null ? findUnusedProof(gatewayId, sequence, false) : permanent;
  }

  /**
   * Returns the newest limits that any replica proves at its last checkpoint for a gateway of the
   * caller's bank, or null if none has the gateway. Before an epoch's first checkpoint it uses the
   * one that a quorum names, and is unavailable for a gateway that this lacks. It is also
   * unavailable if only stale checkpoints lack the gateway.
   */
  public @Nullable GatewayLimits getProvenLimits(int gatewayId) {
    ClosedCheckpointCheck check = new ClosedCheckpointCheck(runtime, credentials);
    AtomicBoolean hasCurrentCheckpoint = new AtomicBoolean();
    GatewayLimits limits =
        router
            .createRegistryFanOut(gatewayId)
            .collectAnswers(
                response -> {
                  EpochHistory history = runtime.getHistory();
                  Statement checkpoint =
                      AccountReading.verifyCheckpoint(response.getCheckpoint(), history)
                          .statement();
                  RegistryProof.Gateway gateway =
                      WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read)
                          .verifyGateway(checkpoint.dataDigest(), gatewayId, history);
                  boolean isCurrent = checkpoint.epoch() == history.getEpoch();
                  hasCurrentCheckpoint.compareAndSet(
                      false, isCurrent && !isStale(response.getView(), checkpoint.getHeight()));
                  return gateway == null || !(isCurrent || check.test(checkpoint))
                      ? null
                      : gateway.limits();
                })
            .stream()
            .max(Comparator.comparingInt(GatewayLimits::version))
            .orElse(null);
    if (limits == null && !hasCurrentCheckpoint.get()) {
      throw new UnavailableException(
          "epoch %d has no checkpoint yet or only a stale one, and no confirmed one has gateway %s"
              .formatted(router.getEpoch(), Ids.formatGatewayId(gatewayId)));
    }
    return limits;
  }

  /**
   * Returns one replica's claim about a gateway, or null if no replica knows it. It is unavailable
   * if only stale replicas lack the gateway.
   */
  public Wire.@Nullable Gateway findGateway(int gatewayId) {
    return findAnswerOrAbsence(
        router.createGatewayFanOut(gatewayId),
        Wire.GetGatewayResponse::getView,
        response -> response.getGatewaysCount() == 0 ? null : response.getGateways(0),
        "gateway " + Ids.formatGatewayId(gatewayId));
  }

  /**
   * Returns whether the gateway is revoked, by the claim of the first replica whose response is not
   * stale. It is unavailable if all are stale, because those can precede a revocation.
   */
  public boolean isGatewayRevoked(int gatewayId) {
    Wire.GetGatewayResponse current =
        router
            .createGatewayFanOut(gatewayId)
            .findAnswer(
                response ->
                    isStale(response.getView(), response.getView().getHeight()) ? null : response);
    if (current == null) {
      throw new UnavailableException(
          "every response is stale, and gateway %s may be revoked"
              .formatted(Ids.formatGatewayId(gatewayId)));
    }
    return current.getGatewaysList().stream().anyMatch(Wire.Gateway::getRevoked);
  }

  /**
   * Returns the lowest unused sequence number of an admin identity. It asks every replica, also
   * after {@link #atBank}, and the faulty ones cannot raise the result. It waits up to 5 s for the
   * highest number to commit, and is unavailable while reads are stale.
   */
  public long findNextSequence(int adminId) {
    if (Ids.getGatewayIndex(adminId) != 0) {
      throw new IllegalArgumentException(
          "adminId=%s is a gateway, which has payment ids and no sequence numbers"
              .formatted(Ids.formatGatewayId(adminId)));
    }
    NettyLoop.requireBlockingAllowed("a QueryClient call");
    return awaitResult(
        CompletableFuture.completedFuture(adminId)
            .thenComposeAsync(
                id -> AdminSequenceSearch.findNextSequence(caller, id), caller.getLoop()));
  }

  /**
   * The response has no account if the replica knows none with {@code accountId}. If its view is
   * stale, the account may exist.
   */
  public Wire.GetAccountResponse getAccount(long accountId) {
    return Objects.requireNonNull(
        router.createAccountFanOut(accountId, false).findAnswer(response -> response));
  }

  /**
   * Returns null if no replica has the account in its last checkpoint, and is unavailable if all of
   * those are stale. If the first replica is behind, the result is the highest checkpoint of any.
   */
  public @Nullable ProvenAccount getProvenAccount(long accountId) {
    Function<Wire.GetAccountResponse, @Nullable AccountReading> verifier =
        response -> AccountReading.verifyResponse(response, accountId, runtime.getHistory());
    AccountReading first =
        findAnswerOrAbsence(
            router.createAccountFanOut(accountId, true),
            Wire.GetAccountResponse::getView,
            verifier,
            "account " + Ids.formatAccountId(accountId));
    if (first == null) {
      return null;
    }
    if (!first.isOfClosedEpoch(runtime.getHistory())
        && isCurrent(first.view(), first.checkpoint().statement().getHeight())) {
      return markOutdated(first.toProvenAccount(runtime.getHistory()));
    }
    List<AccountReading> readings =
        new QueryRouter(new Caller(runtime, credentials), credentials, null)
            .createAccountFanOut(accountId, true)
            .collectAnswers(verifier);
    List<AccountReading> candidates = new ArrayList<>(List.of(first));
    candidates.addAll(onlyBank == null ? readings : List.of());
    EpochHistory history = runtime.getHistory();
    AccountReading highest = AccountReading.selectHighest(candidates, readings, history);
    if (highest == null) {
      throw new UnavailableException(
          "the checkpoint is of a closed epoch, and too few replicas of epoch %d confirm it"
              .formatted(history.getEpoch()));
    }
    return markOutdated(highest.toProvenAccount(history));
  }

  /**
   * Returns all accounts of the caller's bank at the last checkpoint. Other replicas confirm its
   * first and last page: a quorum, or if fewer answer, more than may be faulty. After {@link
   * #atBank}, only that replica does.
   */
  public AccountListing listProvenAccounts() {
    if (credentials == null) {
      throw new IllegalStateException("listProvenAccounts needs credentials");
    }
    router.refreshEpochs();
    List<AccountListing.Ends> knownEnds = new ArrayList<>();
    for (int attempt = 0; attempt < LISTING_ATTEMPT_COUNT; attempt++) {
      AccountListing listing = startListing(knownEnds);
      while (listing.hasMore()) {
        router
            .createListingFanOut(listing.createRequest(router.getEpoch()))
            .findAnswer(response -> listing.addResponse(response, runtime.getHistory()));
      }
      knownEnds.addAll(onlyBank == null ? collectEnds(listing) : List.of());
      if (knownEnds.stream().allMatch(listing::coversEnds)) {
        return listing;
      }
    }
    throw new UnavailableException(
        "other replicas have proved further accounts after each of %d listings"
            .formatted(LISTING_ATTEMPT_COUNT));
  }

  /** Returns the verified header at {@code height}, or null if no replica has it as final. */
  public @Nullable BlockHeader getFinalHeader(long height) {
    return router
        .createBlockFanOut(Wire.GetBlockProofRequest.newBuilder().setHeight(height))
        .findAnswer(
            response -> {
              BlockHeader header = verifyFinalHeader(response.getBlockProof());
              InvalidDataException.require(
                  header == null || header.height() == height,
                  "the proof is not of height %d",
                  height);
              return header;
            });
  }

  /**
   * Returns the verified final header that is not before {@code time} and whose parent is, or null
   * if no replica has one. If block time has fallen across {@code time}, {@code f + 1} replicas
   * must agree.
   */
  public @Nullable BlockHeader findFinalHeader(Instant time) {
    long timeMillis = time.toEpochMilli();
    Wire.GetBlockProofRequest.Builder request =
        Wire.GetBlockProofRequest.newBuilder().setNotBeforeMillis(timeMillis);
    BlockHeader header =
        router.createBlockFanOut(request).findAnswer(response -> verifyFirstHeader(response, time));
    EpochHistory history = runtime.getHistory();
    List<BlockHeader> winners =
        history.getRecords().stream().map(record -> record.decision().winner()).toList();
    if (header == null
        || !TimeSearch.isAmbiguous(header, timeMillis, winners, this::getFinalHeader)) {
      return header;
    }
    return TimeSearch.selectAnswer(
        router
            .createBlockFanOut(request)
            .collectAnswers(response -> Optional.ofNullable(verifyFirstHeader(response, time))),
        router.getFaultBound());
  }

  private @Nullable BlockHeader verifyFirstHeader(
      Wire.GetBlockProofResponse response, Instant time) {
    BlockHeader header = verifyFinalHeader(response.getBlockProof());
    if (header == null) {
      return null;
    }
    BlockHeader parent = verifyFinalHeader(response.getParentProof());
    boolean isFirst =
        parent == null
            ? header.height() == 1
            : parent.computeId().equals(header.getParentId())
                && parent.timestampMillis() < time.toEpochMilli();
    InvalidDataException.require(
        isFirst && header.timestampMillis() >= time.toEpochMilli(),
        "the block at height %d is not the first at %s",
        header.height(),
        time);
    return header;
  }

  /**
   * Presents {@code receipt} to every replica as evidence. Returns null if none accounts for it
   * yet.
   */
  public @Nullable ReceiptStatus submitReceipt(Receipt receipt) {
    Wire.SubmitReceiptRequest request =
        Wire.SubmitReceiptRequest.newBuilder()
            .setKnownEpoch(router.getEpoch())
            .setReceipt(WireCodec.encodeValue(receipt))
            .build();
    // Sorted by how conclusive they are: the replicas of one branch of a fork hold a block that is
    // displaced later.
    return router
        .createFanOut(
            GatewayServiceGrpc.getSubmitReceiptMethod(),
            request,
            Wire.SubmitReceiptResponse::getView)
        .collectAnswers(response -> verifyReceiptStatus(receipt, response))
        .stream()
        .filter(
            status -> {
              Receipt surviving =
                  status.reversal != null ? status.reversal.current() : status.inHistory;
              return surviving == null
                  || classifyReceipt(surviving) != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
            })
        .max(
            Comparator.comparing((ReceiptStatus status) -> status.reversal != null)
                .thenComparing(
                    status ->
                        status.reversal != null
                            ? status.reversal.current() != null
                            : classifyReceipt(Objects.requireNonNull(status.inHistory))
                                == BlockVerdict.FINAL))
        .orElse(null);
  }

  /** Sends {@code change} to every replica and returns how many accepted it. */
  public int submitCommitteeChange(CommitteeChange change) {
    return submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder()
            .setCommitteeChange(WireCodec.encodeValue(change)));
  }

  /** Sends {@code waiver} to every replica and returns how many accepted it. */
  public int submitWaiver(Waiver waiver) {
    return submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder().setWaiver(WireCodec.encodeValue(waiver)));
  }

  /** Sends {@code approval} to every replica and returns how many accepted it. */
  public int submitUpgrade(UpgradeApproval approval) {
    return submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder().setUpgrade(WireCodec.encodeValue(approval)));
  }

  /** Sends {@code proof} to every replica and returns how many accepted it. */
  public int submitProof(Proof proof) {
    return submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder().setProof(WireCodec.encodeValue(proof)));
  }

  /**
   * Opens the event feed of the caller's bank at its own replica, with failover, or only at the
   * replica of {@link #atBank}.
   *
   * @param cursor that of the last processed batch, or the default instance to start at height 1
   * @throws InvalidDataException if the cursor is of another chain or bank
   */
  public EventFeed watchEvents(Wire.EventCursor cursor, boolean includeSaved) {
    return openFeed(cursor, includeSaved ? FeedMode.SAVED : FeedMode.FINAL);
  }

  /**
   * Opens a final feed whose {@link EventFeed.Batch#transfers} also have the rejected transfers
   * that the bank sent. Do not pass its cursor to {@link #watchEvents}.
   */
  public EventFeed watchAttempts(Wire.EventCursor cursor) {
    return openFeed(cursor, FeedMode.WITH_REJECTED);
  }

  /**
   * Opens a final feed from height 1. Its reversals also have each applied opening and approval of
   * the bank's accounts on a displaced branch, whatever its sender and disposition. Do not pass its
   * cursor to {@link #watchEvents}.
   */
  public EventFeed watchEventsWithOpenings() {
    return openFeed(Wire.EventCursor.getDefaultInstance(), FeedMode.WITH_OPENINGS);
  }

  private EventFeed openFeed(Wire.EventCursor cursor, FeedMode mode) {
    if (credentials == null) {
      throw new IllegalStateException("watchEvents needs credentials");
    }
    FeedTracker tracker =
        new FeedTracker(
            cursor,
            runtime.getHistory(),
            Ids.getGatewayBank(credentials.gatewayId()),
            new SecureRandom());
    caller
        .getLoop()
        .execute(() -> runtime.getDistances().surveyReplicas(caller, runtime.getNowMillis()));
    return new EventFeed(
        new GrpcFeedTransport(runtime, caller), router::listNearBanks, tracker, mode);
  }

  private <T> T awaitLookup(Supplier<CompletableFuture<T>> lookup) {
    if (credentials == null) {
      throw new IllegalStateException("a lookup of payments needs credentials");
    }
    NettyLoop.requireBlockingAllowed("a QueryClient call");
    router.refreshEpochs();
    return awaitResult(lookup.get());
  }

  /** Each call of {@code future} has a timeout, but a closed runtime completes none. */
  private <T> T awaitResult(CompletableFuture<T> future) {
    while (true) {
      try {
        return Uninterruptibles.getUninterruptibly(future, 1, TimeUnit.SECONDS);
      } catch (TimeoutException exception) {
        if (caller.getLoop().isClosed()) {
          throw new UnavailableException("the client runtime is closed");
        }
      } catch (ExecutionException exception) {
        throw exception.getCause() instanceof RuntimeException failure
            ? failure
            : new UnavailableException(Caller.describeFailure(exception));
      }
    }
  }

  private int getFaultBound() {
    return Thresholds.getFaultBound(runtime.getHistory().getCommittee().getSize());
  }

  private FanOut<Wire.GetStatusResponse> createStatusFanOut() {
    Wire.GetStatusRequest request =
        Wire.GetStatusRequest.newBuilder().setKnownEpoch(router.getEpoch()).build();
    return router.createFanOut(
        GatewayServiceGrpc.getGetStatusMethod(), request, Wire.GetStatusResponse::getView);
  }

  private List<Wire.GetStatusResponse> collectStatuses() {
    return createStatusFanOut()
        .collectAnswers(response -> response, runtime.getHistory().getCommittee().getQuorum());
  }

  private boolean isProvenFinal(long height) {
    try {
      return getFinalHeader(height) != null;
    } catch (UnavailableException | InvalidDataException exception) {
      return false;
    }
  }

  private boolean isReadConfirmed(long height) {
    try {
      return router
              .createBlockFanOut(
                  Wire.GetBlockProofRequest.newBuilder().setHeight(Math.max(height, 1)))
              .findAnswer(response -> isActive(response.getView()) ? response : null)
          != null;
    } catch (UnavailableException | InvalidDataException exception) {
      return false;
    }
  }

  /** The first replica's status suffices unless that replica is behind. */
  private boolean isCheckpointPending(long height) {
    Wire.GetStatusResponse first = getStatus();
    if (first.getCheckpointHeight() >= height) {
      return false;
    }
    if (first.getFinalHeight() >= height && expectsCheckpoint(first)) {
      return true;
    }
    List<Wire.GetStatusResponse> statuses = collectStatuses();
    return statuses.stream().filter(status -> status.getCheckpointHeight() >= height).count()
            <= getFaultBound()
        && statuses.stream().anyMatch(QueryClient::expectsCheckpoint);
  }

  private static boolean expectsCheckpoint(Wire.GetStatusResponse status) {
    return status.getView().getState() == Wire.ReplicaState.REPLICA_STATE_ACTIVE
        && !status.getView().getFinalityDelayed();
  }

  private boolean isActive(Wire.ReplicaView view) {
    return view.getState() == Wire.ReplicaState.REPLICA_STATE_ACTIVE
        && !view.getStale()
        && view.getEpoch() >= router.getEpoch();
  }

  /** The claim of at most f replicas can be false, so it requires only one more final block. */
  private long findUpperBound(List<Wire.GetStatusResponse> statuses, long finalHeight) {
    List<Long> heights =
        statuses.stream()
            .map(Wire.GetStatusResponse::getView)
            .filter(this::isActive)
            .map(Wire.ReplicaView::getHeight)
            .sorted(Comparator.reverseOrder())
            .toList();
    if (heights.size() > getFaultBound()) {
      return Math.max(finalHeight, heights.get(getFaultBound()));
    }
    return heights.stream().anyMatch(height -> height > finalHeight)
        ? finalHeight + 1
        : finalHeight;
  }

  /** A recovery can displace the blocks above its winner, and their heights with them. */
  private synchronized long getRequiredHeight() {
    EpochHistory history = runtime.getHistory();
    if (requiredEpoch < history.getEpoch()) {
      requiredEpoch = history.getEpoch();
      requiredHeight = Math.min(requiredHeight, history.getStartHeader(requiredEpoch).height());
    }
    return requiredHeight;
  }

  private synchronized void raiseRequiredHeight(long height) {
    requiredHeight = Math.max(getRequiredHeight(), height);
  }

  private FinalHeight updateRequiredHeight() {
    long waitCount = unresolvedWaitCount.get();
    FinalHeight finalHeight = fetchFinalHeight();
    raiseRequiredHeight(finalHeight.upperBound);
    if (finalHeight.isCurrent) {
      unresolvedWaitCount.compareAndSet(waitCount, 0);
    }
    return finalHeight;
  }

  /** If {@link #awaitCheckpoint} could not learn the final height, a later one replaces it. */
  private boolean isBelowRequiredHeight(long height) {
    return (unresolvedWaitCount.get() > 0 && !updateRequiredHeight().isCurrent)
        || height < getRequiredHeight();
  }

  /** Returns false if another replica may have a better answer. */
  private boolean isCurrent(Wire.ReplicaView view, long height) {
    return onlyBank != null || (!WireCodec.isBehind(view) && height >= getRequiredHeight());
  }

  private ProvenAccount markOutdated(ProvenAccount account) {
    return !account.isStale && isBelowRequiredHeight(account.checkpoint.statement().getHeight())
        ? new ProvenAccount(account.proof, account.checkpoint, true)
        : account;
  }

  /** A replica that has missed an epoch change does not know that it is stale. */
  private boolean isStale(Wire.ReplicaView view, long height) {
    return view.getStale() || view.getEpoch() < router.getEpoch() || isBelowRequiredHeight(height);
  }

  /**
   * Returns the first answer, or null if no replica has one. Null cannot carry a stale mark, so it
   * needs a response that is not stale.
   */
  private <ResponseT, T> @Nullable T findAnswerOrAbsence(
      FanOut<ResponseT> fanOut,
      Function<ResponseT, Wire.ReplicaView> viewGetter,
      Function<ResponseT, @Nullable T> verifier,
      String subject) {
    List<Wire.ReplicaView> views = new ArrayList<>();
    T answer =
        fanOut.findAnswer(
            response -> {
              T verified = verifier.apply(response);
              views.add(viewGetter.apply(response));
              return verified;
            });
    if (answer == null && views.stream().allMatch(view -> isStale(view, view.getHeight()))) {
      throw new UnavailableException(
          "every response is stale, and none has %s, which may exist".formatted(subject));
    }
    return answer;
  }

  /** Returns the first current answer, or else the highest one. */
  private <ResponseT, T> T findCurrentAnswer(
      FanOut<ResponseT> fanOut,
      Function<ResponseT, Wire.ReplicaView> viewGetter,
      Function<ResponseT, T> verifier,
      ToLongFunction<T> heightGetter) {
    List<T> answers = new ArrayList<>();
    T current =
        fanOut.findAnswer(
            response -> {
              T answer = verifier.apply(response);
              answers.add(answer);
              return isCurrent(viewGetter.apply(response), heightGetter.applyAsLong(answer))
                  ? answer
                  : null;
            });
    return current == null
        ? Collections.max(answers, Comparator.comparingLong(heightGetter))
        : current;
  }

  private AccountListing startListing(List<AccountListing.Ends> knownEnds) {
    ClosedCheckpointCheck check = new ClosedCheckpointCheck(runtime, credentials);
    Supplier<AccountListing> listingFactory =
        () ->
            new AccountListing(
                caller.getBank(), runtime.getHistory().getGenesis(), knownEnds, check);
    AccountListing listing =
        findCurrentAnswer(
            router.createListingFanOut(listingFactory.get().createRequest(router.getEpoch())),
            Wire.ListAccountsResponse::getView,
            response -> listingFactory.get().addResponse(response, runtime.getHistory()),
            AccountListing::getHeight);
    if (!listing.isStale() && isBelowRequiredHeight(listing.getHeight())) {
      listing.markStale();
    }
    return listing;
  }

  /** The replica of {@code listing} may be the first that has its checkpoint. */
  private List<AccountListing.Ends> collectEnds(AccountListing listing) {
    Committee committee = runtime.getHistory().getCommittee();
    int faultBound = Thresholds.getFaultBound(committee.getSize());
    long deadlineMillis = runtime.getNowMillis() + Caller.CALL_TIMEOUT_MILLIS;
    Wire.ListAccountsRequest request =
        Wire.ListAccountsRequest.newBuilder()
            .setKnownEpoch(router.getEpoch())
            .setOnlyFirstAndLast(true)
            .build();
    while (true) {
      List<AccountListing.Ends> answers =
          router
              .createListingFanOut(request)
              .collectAnswers(
                  response -> listing.verifyEnds(response, runtime.getHistory()),
                  committee.getQuorum());
      if (answers.size() > faultBound) {
        return answers;
      }
      if (runtime.getNowMillis() >= deadlineMillis) {
        throw new UnavailableException(
            "%d replicas have the checkpoint at height %d, and %d must confirm that the list of accounts is complete"
                .formatted(answers.size(), listing.getHeight(), faultBound + 1));
      }
      Uninterruptibles.sleepUninterruptibly(CHECKPOINT_POLL_INTERVAL);
    }
  }

  private @Nullable UnusedProof findUnusedProof(
      int gatewayId, long sequence, boolean requiresRevocation) {
    return router
        .createRegistryFanOut(gatewayId)
        .findAnswer(
            response -> {
              EpochHistory history = runtime.getHistory();
              Certificate checkpoint =
                  AccountReading.verifyCheckpoint(response.getCheckpoint(), history);
              RegistryProof registry =
                  WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read);
              RegistryProof.Gateway gateway =
                  registry.verifyGateway(checkpoint.statement().dataDigest(), gatewayId, history);
              return checkpoint.statement().epoch() == history.getEpoch()
                      && gateway != null
                      && !gateway.hasUsedSequence(sequence)
                      && (gateway.isRevoked() || !requiresRevocation)
                  ? new UnusedProof(
                      registry, checkpoint, gateway.isRevoked(), response.getView().getStale())
                  : null;
            });
  }

  private Wire.GetGatewayResponse readGateways(@Nullable Integer gatewayId) {
    Wire.GetGatewayResponse response =
        findCurrentAnswer(
            router.createGatewayFanOut(gatewayId),
            Wire.GetGatewayResponse::getView,
            answer -> answer,
            answer -> answer.getView().getHeight());
    Wire.ReplicaView view = response.getView();
    return response.toBuilder()
        .setView(view.toBuilder().setStale(isStale(view, view.getHeight())))
        .build();
  }

  private BlockVerdict classifyReceipt(Receipt receipt) {
    return runtime.getHistory().classifyBlockProof(receipt.blockProof());
  }

  private int submitGovernance(Wire.SubmitGovernanceRequest.Builder request) {
    return router
        .createFanOut(
            GatewayServiceGrpc.getSubmitGovernanceMethod(),
            request.build(),
            unused -> Wire.ReplicaView.getDefaultInstance())
        .collectAnswers(response -> response)
        .size();
  }

  private @Nullable ReceiptStatus verifyReceiptStatus(
      Receipt receipt, Wire.SubmitReceiptResponse response) {
    if (response.hasBlockProof()) {
      BlockProof proof = WireCodec.decodeValue(response.getBlockProof(), BlockProof::read);
      InvalidDataException.require(
          proof.header().equals(receipt.blockProof().header()), "the proof is of another block");
      Receipt upgraded =
          new Receipt(
              receipt.content(),
              receipt.outcome(),
              receipt.leafIndex(),
              receipt.resultsPath(),
              proof);
      upgraded.verify(runtime.getHistory());
      return new ReceiptStatus(upgraded, null);
    }
    if (response.hasReversalProof()) {
      ReversalProof proof = WireCodec.decodeValue(response.getReversalProof(), ReversalProof::read);
      InvalidDataException.require(
          Arrays.equals(proof.displacedReceipt().encode(), receipt.encode()),
          "the reversal proof is of another receipt");
      proof.verify(runtime.getHistory());
      return new ReceiptStatus(null, proof);
    }
    return null;
  }

  private @Nullable BlockHeader verifyFinalHeader(ByteString bytes) {
    if (bytes.isEmpty()) {
      return null;
    }
    BlockProof proof = WireCodec.decodeValue(bytes, BlockProof::read);
    InvalidDataException.require(
        runtime.getHistory().verifyBlockProof(proof) == BlockVerdict.FINAL,
        "the block at height %d is not proven final",
        proof.header().height());
    return proof.header();
  }
}

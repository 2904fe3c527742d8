package org.zinnia.client;

import com.google.common.collect.Streams;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.feed.FeedMode;
import org.zinnia.client.feed.FeedTracker;
import org.zinnia.client.feed.GrpcFeedTransport;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.AccountReader;
import org.zinnia.client.read.EntryReader;
import org.zinnia.client.read.EvidenceExchange;
import org.zinnia.client.read.FinalHeightSearch;
import org.zinnia.client.read.HeaderReader;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.client.read.QueryRouter;
import org.zinnia.client.read.RegistryReader;
import org.zinnia.client.read.Staleness;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.PastAccounts;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.protocol.release.UpgradeApproval;

/**
 * Blocking reads and submissions of evidence. It asks the caller's own replica first and then all
 * others, and verifies whatever has a proof; a method that returns a {@link Wire} message returns
 * one replica's claim. Thread-safe; do not call it from a listener.
 *
 * <p>A method throws {@link InvalidDataException} if more replicas than may be faulty refuse the
 * request, or a quorum the credentials, and {@link UnavailableException} if the answers do not
 * suffice for another reason.
 */
public final class QueryClient {

  /** An account as of the checkpoint that {@code checkpoint} certifies. */
  public record ProvenAccount(AccountProof proof, Certificate checkpoint, boolean isStale) {}

  /** Exactly one component is set: the receipt with a newer block proof, or its reversal proof. */
  public record ReceiptStatus(@Nullable Receipt inHistory, @Nullable ReversalProof reversal) {}

  /** The gateways of a bank as of {@code header}, which has its own CONFIRM certificate. */
  public record ProvenRegistry(BlockHeader header, List<RegistryProof.Gateway> gateways) {}

  /** A verified receipt, and the response that carried it. */
  public record TransferReading(Receipt receipt, Wire.GetTransferResponse response) {}

  private final RuntimeCore runtime;
  private final @Nullable Credentials credentials;
  private final Caller caller;
  private final QueryRouter router;
  private final HeaderReader headers;
  private final FinalHeightSearch finalHeights;
  private final Staleness staleness;
  private final EntryReader entries;
  private final RegistryReader registry;
  private final AccountReader accounts;
  private final EvidenceExchange evidence;

  /** Without {@code credentials}, transfers, gateways, accounts and events cannot be read. */
  public QueryClient(ClientRuntime runtime, @Nullable Credentials credentials) {
    this(runtime.getCore(), credentials, null);
  }

  private QueryClient(
      RuntimeCore runtime, @Nullable Credentials credentials, @Nullable Integer onlyBank) {
    this.runtime = runtime;
    this.credentials = credentials;
    this.caller = new Caller(runtime, credentials);
    router = new QueryRouter(caller, credentials, onlyBank);
    headers = new HeaderReader(router);
    finalHeights = new FinalHeightSearch(router, headers);
    staleness = new Staleness(router, finalHeights);
    entries = new EntryReader(router, caller, staleness);
    registry = new RegistryReader(router, headers, staleness);
    accounts = new AccountReader(router, staleness);
    evidence = new EvidenceExchange(router);
  }

  /** Returns a client that asks only the replica of {@code bank}, even if that is excluded. */
  public QueryClient atBank(int bank) {
    runtime.getReplica(bank);
    return new QueryClient(runtime, credentials, bank);
  }

  public Wire.GetStatusResponse getStatus() {
    return finalHeights.getStatus();
  }

  /**
   * Returns the highest final height that the caller's own replica or any of a quorum reports. It
   * counts with a proof, or if more replicas report it than may be faulty.
   *
   * @throws UnavailableException if no replica is current, and too few others have caught up. After
   *     {@link #atBank}, if that replica cannot confirm a read and is behind the others.
   */
  public long findFinalHeight() {
    return finalHeights.findFinalHeight();
  }

  /**
   * Waits until a checkpoint covers the blocks that can be final now. That can take 5 s, and longer
   * under a faulty leader. It stops waiting after 10 s, and at once if checkpoints cannot be
   * expected. From then on, this client's proven balances include those blocks or are marked stale.
   */
  public void awaitCheckpoint() {
    staleness.awaitCheckpoint();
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
    return evidence.listProofs();
  }

  /**
   * Looks the key up among the ids of the caller's bank that the ledger retains. It finds nothing
   * only if more current replicas than may be faulty do. Every lookup of payments continues while
   * the replicas answer some of its keys, and an interrupt ends it with {@link
   * UnavailableException}.
   */
  public PaymentLookup findPayment(String idempotencyKey) {
    return findPayment(EntryId.fromKey(idempotencyKey));
  }

  /**
   * Like {@link #findPayment(String)}, for an order that the ledger may have forgotten. Replicas
   * then also search what remains of their older index. A forgotten entry from over five minutes
   * before {@code createdAt} is of another order, and is not returned. Nor is one from after the
   * ledger can have forgotten this order; see {@link PaymentLookup#isTooOld}.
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
    return awaitLookup(finder -> finder.findPayments(List.of(id), createdAt)).getFirst();
  }

  /** Like {@link #findPayment(String)}, with one lookup for each key in the same order. */
  public List<PaymentLookup> findPayments(List<String> idempotencyKeys) {
    return findPayments(idempotencyKeys, null);
  }

  /** Like {@link #findPayment(String, Instant)}, with one lookup for each key in the same order. */
  public List<PaymentLookup> findPayments(
      List<String> idempotencyKeys, @Nullable Instant createdAt) {
    List<EntryId> ids = idempotencyKeys.stream().map(EntryId::fromKey).toList();
    return awaitLookup(finder -> finder.findPayments(ids, createdAt));
  }

  /** Like {@link #findPayments(List, Instant)}, for orders with different creation times. */
  public List<PaymentLookup> findOrders(
      List<String> idempotencyKeys, Function<String, Instant> creationTimes) {
    List<EntryId> ids = idempotencyKeys.stream().map(EntryId::fromKey).toList();
    Map<EntryId, Instant> times = new HashMap<>();
    Streams.forEachPair(ids.stream(), idempotencyKeys.stream().map(creationTimes), times::put);
    return awaitLookup(
        finder ->
            finder.findOrders(ids, id -> Objects.requireNonNull(times.get(id)).toEpochMilli()));
  }

  /** Finds the applied transfer to the caller's bank under each id of {@code payingBank}. */
  public List<PaymentLookup> findReceivedPayments(int payingBank, List<EntryId> ids) {
    return awaitLookup(finder -> finder.findReceivedPayments(payingBank, ids));
  }

  /**
   * Like {@link #findPaymentsByReference(List)}, for the transfers of {@code payingBank} only. A
   * bank pays a reference once, so one replica's receipt answers it, which is much less work.
   */
  public List<PaymentLookup> findPaymentsByReference(int payingBank, List<UUID> references) {
    return awaitLookup(finder -> finder.findPaymentsByReference(payingBank, references));
  }

  /**
   * Finds the applied transfers with {@code reference} that the bank has sent or received. It
   * merges the answers of more current replicas than may be faulty.
   */
  public PaymentLookup findPaymentByReference(UUID reference) {
    return findPaymentsByReference(List.of(reference)).getFirst();
  }

  /** Like {@link #findPaymentByReference}, with one lookup for each reference in the same order. */
  public List<PaymentLookup> findPaymentsByReference(List<UUID> references) {
    return awaitLookup(finder -> finder.findPaymentsByReference(references));
  }

  /**
   * Returns the verified receipt, or null if no replica has one, which leaves the outcome unknown.
   * Null takes more current replicas than may be faulty. The disposition and previous outcome are
   * in {@code response}, unverified.
   */
  public @Nullable TransferReading getTransfer(int gatewayId, EntryId id) {
    return entries.getTransfer(gatewayId, id);
  }

  /**
   * Returns a replica's unverified claims about the entry of {@code receipt}, or null if none
   * answers with that use of its id.
   */
  public Wire.@Nullable GetTransferResponse findClaims(Receipt receipt) {
    return entries.findClaims(receipt);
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
    requireCredentials("a lookup of payments");
    return entries.requireFinalReceipts(keys);
  }

  /**
   * Returns the gateways of the caller's bank at the highest checkpoint that any replica proves in
   * the newest epoch, or null if that has none.
   */
  public @Nullable ProvenRegistry getProvenRegistry() {
    return registry.getProvenRegistry(requireCredentials("getProvenRegistry").gatewayId());
  }

  /** The response has no gateway if the replica knows none with {@code gatewayId}. */
  public Wire.GetGatewayResponse getGateway(int gatewayId) {
    return registry.readGateways(gatewayId);
  }

  /** Returns the gateways of the caller's bank as of the last checkpoint. */
  public Wire.GetGatewayResponse listGateways() {
    return registry.readGateways(null);
  }

  /**
   * Returns the newest limits that any replica proves at its last checkpoint for a gateway of the
   * caller's bank, or null if none has the gateway. Before an epoch's first checkpoint it uses the
   * one that a quorum names, and is unavailable for a gateway that this lacks. It is also
   * unavailable if only stale checkpoints lack the gateway.
   */
  public @Nullable GatewayLimits getProvenLimits(int gatewayId) {
    return registry.getProvenLimits(gatewayId);
  }

  /**
   * Returns one replica's claim about a gateway, or null if no replica knows it. Null takes more
   * current replicas than may be faulty.
   */
  public Wire.@Nullable Gateway findGateway(int gatewayId) {
    return registry.findGateway(gatewayId);
  }

  /**
   * Returns whether the gateway is revoked, by the claims of more current replicas than may be
   * faulty. It is unavailable without those, because a stale state can precede a revocation.
   */
  public boolean isGatewayRevoked(int gatewayId) {
    return registry.isGatewayRevoked(gatewayId);
  }

  /**
   * Returns the lowest unused sequence number of an admin identity. It asks every replica, also
   * after {@link #atBank}, and the faulty ones cannot raise the result. It waits up to 5 s for the
   * highest number to commit, and is unavailable while reads are stale.
   */
  public long findNextSequence(int adminId) {
    return entries.findNextSequence(adminId);
  }

  /**
   * The response has no account if the replica knows none with {@code accountId}. If its view is
   * stale, the account may exist.
   */
  public Wire.GetAccountResponse getAccount(long accountId) {
    return accounts.getAccount(accountId);
  }

  /**
   * Returns null if no replica has the account in its last checkpoint, and is unavailable if too
   * many of those are stale. If the first replica is behind, the result is the highest checkpoint
   * of any.
   */
  public @Nullable ProvenAccount getProvenAccount(long accountId) {
    return accounts.getProvenAccount(accountId);
  }

  /**
   * Returns all accounts of the caller's bank at the last checkpoint. Other replicas confirm its
   * first and last page: a quorum, or if fewer answer, more than may be faulty. After {@link
   * #atBank}, only that replica does.
   */
  public AccountListing listProvenAccounts() {
    int bank = Ids.getGatewayBank(requireCredentials("listProvenAccounts").gatewayId());
    return new AccountLister(router, staleness, bank).listProvenAccounts();
  }

  /**
   * Returns one replica's claim of the bank's accounts at the lowest checkpoint from {@code
   * minimumHeight} that it has kept, or null if it has none. Use it after {@link #atBank}.
   *
   * @param startIndex the result starts with the first page that begins at or above this account
   * @param pageLimit at most {@link PastAccounts#MAXIMUM_PAGE_COUNT}; fewer pages are the last
   */
  public @Nullable PastAccounts findPastAccounts(
      long minimumHeight, int startIndex, int pageLimit) {
    int bank = Ids.getGatewayBank(requireCredentials("findPastAccounts").gatewayId());
    return accounts.findPastAccounts(
        minimumHeight, Ids.createAccountId(bank, startIndex), pageLimit);
  }

  /** Returns the verified header at {@code height}, or null if no replica has it as final. */
  public @Nullable BlockHeader getFinalHeader(long height) {
    return headers.getFinalHeader(height);
  }

  /**
   * Returns the verified final header that is not before {@code time} and whose parent is, or null
   * if no replica has one. If block time has fallen across {@code time}, {@code f + 1} replicas
   * must agree.
   */
  public @Nullable BlockHeader findFinalHeader(Instant time) {
    return headers.findFinalHeader(time);
  }

  /**
   * Presents {@code receipt} to every replica as evidence. Returns null if none accounts for it
   * yet, or if fewer than {@code f + 1} agree on a disposition that has no proof.
   */
  public @Nullable ReceiptStatus submitReceipt(Receipt receipt) {
    return evidence.submitReceipt(receipt);
  }

  /** Sends {@code change} to every replica and returns how many accepted it. */
  public int submitCommitteeChange(CommitteeChange change) {
    return evidence.submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder()
            .setCommitteeChange(WireCodec.encodeValue(change)));
  }

  /** Sends {@code waiver} to every replica and returns how many accepted it. */
  public int submitWaiver(Waiver waiver) {
    return evidence.submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder().setWaiver(WireCodec.encodeValue(waiver)));
  }

  /** Sends {@code approval} to every replica and returns how many accepted it. */
  public int submitUpgrade(UpgradeApproval approval) {
    return evidence.submitGovernance(
        Wire.SubmitGovernanceRequest.newBuilder().setUpgrade(WireCodec.encodeValue(approval)));
  }

  /** Sends {@code proof} to every replica and returns how many accepted it. */
  public int submitProof(Proof proof) {
    return evidence.submitGovernance(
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
    FeedTracker tracker =
        new FeedTracker(
            cursor,
            runtime.getHistory(),
            Ids.getGatewayBank(requireCredentials("watchEvents").gatewayId()),
            new SecureRandom());
    caller
        .getLoop()
        .execute(() -> runtime.getDistances().surveyReplicas(caller, runtime.getNowMillis()));
    return new EventFeed(
        new GrpcFeedTransport(runtime, caller), router::listNearBanks, tracker, mode);
  }

  private List<PaymentLookup> awaitLookup(
      Function<PaymentFinder, CompletableFuture<List<PaymentLookup>>> lookup) {
    requireCredentials("a lookup of payments");
    return entries.awaitLookup(lookup);
  }

  private Credentials requireCredentials(String operation) {
    if (credentials == null) {
      throw new IllegalStateException(operation + " needs credentials");
    }
    return credentials;
  }
}

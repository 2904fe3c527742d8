package org.zinnia.client;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** A chain of four replicas with real signatures, in which each entry gets its own block. */
final class MockChain {
  static final int SIZE = 4;
  private static final AtomicLong KEY_COUNT = new AtomicLong();
  static final int GATEWAY_ID = Ids.createGatewayId(0, 1);

  static final int OTHER_GATEWAY_ID = Ids.createGatewayId(0, 9);
  static final int OTHER_BANK_GATEWAY_ID = Ids.createGatewayId(1, 1);
  static final int ADMIN_ID = Ids.createAdminId(0);
  static final UUID NO_REFERENCE = new UUID(0, 0);

  /** A transfer of more than this is rejected. */
  static final long BALANCE = 1_000;

  private static final Map<String, SoftwareSigningKey> KEYS = new ConcurrentHashMap<>();

  record Execution(
      BlockHeader header, EntryContent content, Outcome outcome, MerkleFrontier frontier) {}

  /** The horizon of the next block. */
  volatile Horizon horizon = Horizon.ZERO;

  /** The previous horizon. The ids and references up to this height are forgotten. */
  volatile long forgottenHeight;

  /** The displaced segments of the next decision. */
  volatile List<DisplacedSegment> listedSegments = List.of();

  private final List<Execution> executions = new ArrayList<>();
  private final Map<EntryId, Integer> arrivalIndexes = new HashMap<>();
  private EpochHistory history;
  private int checkpointHeight;

  MockChain(Genesis genesis) {
    history = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
  }

  static SoftwareSigningKey createKey(String name) {
    return KEYS.computeIfAbsent(
        name,
        _ ->
            SoftwareSigningKey.fromSeed(
                Digest.compute(name.getBytes(StandardCharsets.UTF_8)).encode()));
  }

  /** Returns an idempotency key that no other order has. */
  public static String createIdempotencyKey() {
    return "unique-" + KEY_COUNT.incrementAndGet();
  }

  static Credentials createCredentials() {
    return new Credentials(GATEWAY_ID, createKey("gateway"));
  }

  static Genesis createGenesis(List<Integer> ports) {
    List<Member> members =
        IntStream.range(0, ports.size())
            .mapToObj(
                bank ->
                    new Member(
                        "Bank " + bank,
                        "BANKDEFF",
                        createKey("admin" + bank).getPublicKey(),
                        new ReplicaIdentity(
                            createKey("replica" + bank).getPublicKey(),
                            createKey("transport" + bank).getPublicKey(),
                            "127.0.0.1:0",
                            "127.0.0.1:" + ports.get(bank))))
            .toList();
    return new Genesis("mock", members, List.of(), List.of());
  }

  static Operation.Transfer createTransfer(long amount) {
    return createTransfer(amount, NO_REFERENCE);
  }

  static Operation.Transfer createTransfer(long amount, UUID reference) {
    return new Operation.Transfer(
        Ids.createAccountId(0, 1), Ids.createAccountId(1, 1), amount, reference);
  }

  /** Returns an entry whose payment id follows from {@code number}. */
  static EntryContent createContent(long number, Operation operation) {
    return new EntryContent(GATEWAY_ID, new EntryId(1, number), operation);
  }

  static EntryContent createContent(String key, Operation operation) {
    return new EntryContent(GATEWAY_ID, EntryId.fromKey(key), operation);
  }

  synchronized List<Operation.Transfer> listPayments() {
    return executions.stream()
        .filter(execution -> execution.outcome == Outcome.APPLIED)
        .map(execution -> execution.content.operation())
        .filter(Operation.Transfer.class::isInstance)
        .map(Operation.Transfer.class::cast)
        .toList();
  }

  /** Returns a chain with the same blocks, for a replica on another branch. */
  synchronized MockChain copyBranch() {
    var copy = new MockChain(history.getGenesis());
    copy.executions.addAll(executions);
    copy.history = history;
    return copy;
  }

  synchronized EpochHistory getHistory() {
    return history;
  }

  synchronized List<Execution> listExecutions() {
    return List.copyOf(executions);
  }

  synchronized List<Operation> listOperations() {
    return executions.stream().map(execution -> execution.content.operation()).toList();
  }

  /** Returns how many other ids any replica had received before {@code id}. */
  synchronized int getArrivalIndex(EntryId id) {
    arrivalIndexes.putIfAbsent(id, arrivalIndexes.size());
    return arrivalIndexes.get(id);
  }

  /** Returns whether the ledger would not skip {@code group} for its epoch or its horizon. */
  synchronized boolean acceptsGroup(Group group) {
    return group.epoch() == history.getEpoch()
        && (group.items().getFirst().id().isSequence()
            || (group.horizon().height() >= forgottenHeight
                && group.horizon().height() <= horizon.height()));
  }

  /** Executes those entries of {@code group} that the ledger would not skip. */
  synchronized void executeGroup(Group group) {
    if (acceptsGroup(group)) {
      IntStream.range(0, group.items().size())
          .mapToObj(group::getContent)
          .forEach(this::executeEntry);
    }
  }

  /** Returns the receipt for the entry's id, which may be that of an earlier entry. */
  synchronized Receipt executeEntry(EntryContent content) {
    if (findReceipt(content.getKey()) == null) {
      appendBlock(content, computeOutcome(content));
    }
    return findReceipt(content.getKey());
  }

  private Outcome computeOutcome(EntryContent content) {
    return switch (content.operation()) {
      case Operation.Cancel _ -> Outcome.CANCELLED;
      case Operation.Import(int gatewayId, long sequence) ->
          findReceipt(EntryKey.of(gatewayId, EntryId.ofSequence(sequence))) == null
              ? Outcome.CANCELLED
              : Outcome.APPLIED;
      case Operation.Transfer transfer
          when listPaidReceipts(transfer.reference()).stream()
              .anyMatch(paid -> paid.content().getKey().getBank() == content.getKey().getBank()) ->
          Outcome.REJECTED_DUPLICATE_REPAYMENT;
      case Operation.Transfer transfer when transfer.amount() > BALANCE ->
          Outcome.REJECTED_INSUFFICIENT_FUNDS;
      default -> Outcome.APPLIED;
    };
  }

  synchronized void appendBlock(EntryContent content, Outcome outcome) {
    int height = executions.size() + 1;
    MerkleFrontier frontier =
        (executions.isEmpty() ? MerkleFrontier.EMPTY : executions.getLast().frontier)
            .appendLeaf(getHeader(height - 1).computeId().hashHistoryLeaf());
    BlockHeader header =
        createHeader(
            Instance.MAIN,
            height,
            Digest.ZERO,
            content.hashResult(outcome),
            frontier.computeRoot());
    executions.add(new Execution(header, content, outcome, frontier));
  }

  /** Adds a block whose header has the present height as its horizon. */
  synchronized void moveHorizon(Instant expiry) {
    forgottenHeight = horizon.height();
    horizon = new Horizon(executions.size(), expiry.toEpochMilli());
    appendBlock(
        new EntryContent(
            OTHER_BANK_GATEWAY_ID, new EntryId(2, executions.size()), new Operation.Cancel()),
        Outcome.CANCELLED);
  }

  /** Adds a block that keeps the horizon's height, as the first one after false clocks does. */
  synchronized void lowerExpiry(Instant expiry) {
    horizon = new Horizon(horizon.height(), expiry.toEpochMilli());
    appendBlock(
        new EntryContent(
            OTHER_BANK_GATEWAY_ID, new EntryId(2, executions.size()), new Operation.Cancel()),
        Outcome.CANCELLED);
  }

  /** Returns the proof of the newest block if that has a horizon and is of this epoch, or null. */
  synchronized BlockProof findHorizonProof() {
    BlockHeader tip = getHeader(executions.size());
    return tip.getHorizon().height() > 0 && tip.epoch() == history.getEpoch()
        ? createProof(executions.size())
        : null;
  }

  /** Returns null unless the block is final, and the horizon has moved. */
  synchronized BlockProof findFinalProof(long height) {
    return height >= 1 && height <= checkpointHeight && horizon.height() > 0
        ? createProof((int) height)
        : null;
  }

  /** Returns the receipt for {@link #createContent(long, Operation)}, or null. */
  synchronized Receipt findReceipt(long number) {
    return findReceipt(EntryKey.of(GATEWAY_ID, new EntryId(1, number)));
  }

  synchronized Receipt findReceipt(EntryKey key) {
    return findReceipt(key, key.id().isSequence() ? 0 : forgottenHeight);
  }

  /** Returns the newest receipt for {@code key} above {@code startHeight}, or null. */
  synchronized Receipt findReceipt(EntryKey key, long startHeight) {
    return executions.reversed().stream()
        .filter(next -> next.content.id().equals(key.id()))
        .filter(next -> next.header.height() > startHeight && next.content.getKey().equals(key))
        .findFirst()
        .map(this::createReceipt)
        .orElse(null);
  }

  /** Returns the applied transfers of all banks that have {@code reference} and are retained. */
  synchronized List<Receipt> listPaidReceipts(UUID reference) {
    return executions.stream()
        .filter(
            next ->
                !reference.equals(NO_REFERENCE)
                    && next.header.height() > forgottenHeight
                    && next.outcome == Outcome.APPLIED
                    && next.content.operation() instanceof Operation.Transfer transfer
                    && transfer.reference().equals(reference))
        .map(this::createReceipt)
        .toList();
  }

  private Receipt createReceipt(Execution execution) {
    return new Receipt(
        execution.content,
        execution.outcome,
        0,
        List.of(),
        createProof((int) execution.header.height()));
  }

  synchronized void certifyCheckpoint() {
    checkpointHeight = executions.size();
  }

  /**
   * Closes the epoch with a winner that has only the first {@code winnerHeight} blocks, and
   * excludes one more bank than may be faulty, from bank 0 on.
   */
  synchronized void recoverFromFork(int winnerHeight) {
    executions.subList(winnerHeight, executions.size()).clear();
    checkpointHeight = Math.min(checkpointHeight, winnerHeight);
    Statement first =
        Statement.forBlock(
            StatementKind.COMMIT,
            createHeader(Instance.MAIN, 1, Digest.ZERO, Digest.ZERO, Digest.ZERO));
    Statement second =
        Statement.forBlock(
            StatementKind.COMMIT,
            createHeader(Instance.MAIN, 1, Merkle.EMPTY_ROOT, Digest.ZERO, Digest.ZERO));
    List<Proof.Culprit> culprits =
        IntStream.rangeClosed(0, Thresholds.getFaultBound(history.getCommittee().getSize()))
            .mapToObj(
                bank ->
                    new Proof.Culprit(
                        createKey("replica" + bank).getPublicKey(),
                        signStatement(first, bank),
                        signStatement(second, bank)))
            .toList();
    appendRecord(List.of(new Proof(first, second, null, culprits)));
  }

  /** Closes the epoch with the newest block as its winner, and keeps every seat. */
  synchronized void closeEpoch() {
    appendRecord(List.of());
  }

  private void appendRecord(List<Proof> proofs) {
    Decision decision =
        new Decision(
            List.of(),
            proofs,
            null,
            getHeader(executions.size()),
            listedSegments,
            history.getCommittee().getAdminKeys());
    BlockHeader header =
        createHeader(Instance.EPOCH_CHANGE, 1, decision.computeDigest(), Digest.ZERO, Digest.ZERO);
    BlockProof proof =
        new BlockProof(
            header, null, certifyStatement(Statement.forBlock(StatementKind.COMMIT, header)));
    history = history.appendRecord(new EpochRecord(decision, proof, List.of(), List.of(), null));
  }

  synchronized Wire.ResolveBlocksResponse.Builder resolveBlocks(Wire.ResolveBlocksRequest request) {
    var response = Wire.ResolveBlocksResponse.newBuilder();
    for (var block : request.getBlocksList()) {
      BlockId id = WireCodec.decodeValue(block.getBlockId(), BlockId::read);
      int height = (int) id.height();
      var resolution = response.addResolutionsBuilder();
      if (height > executions.size() || !getHeader(height).computeId().equals(id)) {
        resolution.setStatus(Wire.BlockResolution.Status.STATUS_DISPLACED);
        int winnerHeight = (int) history.getStartHeader(history.getEpoch()).height();
        if (height < winnerHeight) {
          resolution.setDisplacement(
              WireCodec.encodeDisplacement(
                  new ReversalProof.Displacement(
                      getHeader(height).computeId().hash(),
                      buildHistory(winnerHeight).getPath(height))));
        }
        response
            .clearProofs()
            .addAllProofs(WireCodec.encodeValues(history.getRecords().getLast().getAllProofs()));
      } else if (height <= checkpointHeight) {
        resolution
            .setStatus(Wire.BlockResolution.Status.STATUS_FINAL)
            .setHistoryPath(
                WireCodec.encodePath(
                    height == checkpointHeight
                        ? List.of()
                        : buildHistory(checkpointHeight).getPath(height)));
        response.setCheckpoint(WireCodec.encodeValue(createProof(checkpointHeight)));
      }
    }
    return response;
  }

  /** A real chain has an empty final block 1 soon after its start, and this one has none. */
  synchronized BlockProof createFirstBlockProof() {
    BlockHeader header = createEmptyHeader(1);
    Statement statement =
        Statement.forAttestation(history.getEpoch(), header.computeId(), Digest.ZERO);
    return new BlockProof(
        header, null, certifyStatement(statement.withKind(StatementKind.CONFIRM)));
  }

  synchronized BlockHeader createEmptyHeader(long height) {
    return createHeader(Instance.MAIN, height, Digest.ZERO, Digest.ZERO, Digest.ZERO);
  }

  private BlockProof createProof(int height) {
    BlockHeader header = getHeader(height);
    if (height > checkpointHeight) {
      return new BlockProof(
          header, null, certifyStatement(Statement.forBlock(StatementKind.COMMIT, header)));
    }
    BlockHeader checkpoint = getHeader(checkpointHeight);
    Statement statement =
        Statement.forAttestation(history.getEpoch(), checkpoint.computeId(), Digest.ZERO);
    return new BlockProof(
        header,
        height == checkpointHeight
            ? null
            : new BlockProof.Descendant(checkpoint, buildHistory(checkpointHeight).getPath(height)),
        certifyStatement(statement.withKind(StatementKind.CONFIRM)));
  }

  private BlockHeader getHeader(int height) {
    return height == 0 ? history.getStartHeader(0) : executions.get(height - 1).header;
  }

  synchronized MerkleTree buildHistory(int size) {
    return MerkleTree.fromLeafHashes(
        IntStream.range(0, size)
            .mapToObj(height -> getHeader(height).computeId().hashHistoryLeaf())
            .toList());
  }

  private BlockHeader createHeader(
      Instance instance,
      long height,
      Digest payloadDigest,
      Digest resultsRoot,
      Digest historyRoot) {
    return new BlockHeader(
        history.getChainId(),
        history.getEpoch(),
        instance,
        1,
        height,
        Digest.ZERO,
        Rank.ZERO,
        Digest.ZERO,
        payloadDigest,
        resultsRoot,
        1,
        historyRoot,
        height,
        0,
        instance == Instance.MAIN ? BlockHeader.CURRENT_RULES : 0,
        0,
        instance == Instance.MAIN ? horizon : null);
  }

  Certificate certifyStatement(Statement statement) {
    return Certificate.of(
        statement,
        history.getCommittee(statement.epoch()).getBanks(),
        bank -> signStatement(statement, bank));
  }

  private Signature signStatement(Statement statement, int bank) {
    return createKey("replica" + bank).sign(statement.createSignedBytes(history.getChainId()));
  }
}

package org.zinnia.client;

import com.google.common.collect.Range;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;

/** A chain of four replicas with real signatures, in which each entry gets its own block. */
final class MockChain {
  static final int SIZE = 4;
  static final int GATEWAY_ID = Ids.createGatewayId(0, 1);

  /** A gateway with separate sequence numbers. {@link #appendBlock} adds its entries. */
  static final int OTHER_GATEWAY_ID = Ids.createGatewayId(0, 9);

  /** Like {@link #OTHER_GATEWAY_ID}, but of another bank. */
  static final int OTHER_BANK_GATEWAY_ID = Ids.createGatewayId(2, 1);

  /** A transfer of more than this is rejected. */
  static final long BALANCE = 1_000;

  record Execution(BlockHeader header, Entry entry, Outcome outcome) {}

  volatile boolean enforcesGapBound;

  /** A registry proof also has the numbers below it, although they have no blocks. */
  volatile long usedPrefixLength;

  private final List<Execution> executions = new ArrayList<>();
  private EpochHistory history;
  private int checkpointHeight;

  MockChain(Genesis genesis) {
    history = new EpochHistory(genesis, LibraryVerifier.INSTANCE);
  }

  static SoftwareSigningKey createKey(String name) {
    return SoftwareSigningKey.fromSeed(
        Digest.compute(name.getBytes(StandardCharsets.UTF_8)).encode());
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
    return new Operation.Transfer(
        Ids.createAccountId(0, 1), Ids.createAccountId(1, 1), amount, new UUID(0, amount));
  }

  static JournalEntry createJournalEntry(
      String key, long sequence, Operation operation, boolean isFinal) {
    return new JournalEntry(
        key,
        new EntryContent(GATEWAY_ID, sequence, operation),
        false,
        null,
        null,
        null,
        isFinal ? 0 : JournalEntry.NOT_FINAL);
  }

  synchronized Entry signEntry(long sequence, Operation operation) {
    return Entry.sign(
        history.getChainId(),
        history.getEpoch(),
        new EntryContent(GATEWAY_ID, sequence, operation),
        createKey("gateway"));
  }

  synchronized List<Operation.Transfer> listPayments() {
    return listExecutions().stream()
        .filter(execution -> execution.outcome == Outcome.APPLIED)
        .map(execution -> execution.entry.content().operation())
        .filter(operation -> !(operation instanceof Operation.Reservation))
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

  /** Omits claims. */
  synchronized List<Execution> listExecutions() {
    return listExecutions(GATEWAY_ID);
  }

  synchronized List<Execution> listExecutions(int gatewayId) {
    return streamExecutions(gatewayId).filter(execution -> !isClaim(execution.entry)).toList();
  }

  private Stream<Execution> streamExecutions(int gatewayId) {
    int normalizedId = normalizeGatewayId(gatewayId);
    return executions.stream()
        .filter(next -> normalizeGatewayId(next.entry.content().gatewayId()) == normalizedId);
  }

  private static int normalizeGatewayId(int gatewayId) {
    return gatewayId == OTHER_GATEWAY_ID || gatewayId == OTHER_BANK_GATEWAY_ID
        ? gatewayId
        : GATEWAY_ID;
  }

  static boolean isClaim(Entry entry) {
    return entry.content().operation() instanceof Operation.Claim;
  }

  synchronized List<EntryContent> listAppliedClaims() {
    return executions.stream()
        .filter(execution -> isClaim(execution.entry) && execution.outcome == Outcome.APPLIED)
        .map(execution -> execution.entry.content())
        .toList();
  }

  /**
   * Returns whether the epoch field of {@code entry} has the current epoch, and no replaced token.
   */
  synchronized boolean passesFence(Entry entry) {
    int epoch = history.getEpoch();
    return entry.epoch() == epoch
        || entry.epoch() == Claims.computeEpochField(epoch, findOwnerToken(Long.MAX_VALUE));
  }

  /** Executes the entries of {@code branch} whose numbers have the same owner in this chain. */
  synchronized void replayBranch(MockChain branch) {
    for (Execution execution : branch.executions) {
      EntryContent content = execution.entry.content();
      if (isClaim(execution.entry)
          || findOwnerToken(content.sequence()) == branch.findOwnerToken(content.sequence())) {
        executeEntry(signEntry(content.sequence(), content.operation()));
      }
    }
  }

  private int findOwnerToken(long sequence) {
    return listAppliedClaims().reversed().stream()
        .map(content -> (Operation.Claim) content.operation())
        .filter(claim -> claim.firstSequence() <= sequence)
        .mapToInt(Operation.Claim::token)
        .findFirst()
        .orElse(Claims.NO_TOKEN);
  }

  private Outcome checkClaim(Operation.Claim claim) {
    return claim.previousToken() == findOwnerToken(Long.MAX_VALUE)
            && listExecutions().stream()
                .allMatch(execution -> execution.entry.content().sequence() < claim.firstSequence())
        ? Outcome.APPLIED
        : Outcome.REJECTED_ALREADY_EXISTS;
  }

  synchronized List<Operation> listOperations() {
    return listExecutions().stream()
        .map(execution -> execution.entry.content().operation())
        .toList();
  }

  /**
   * Returns the receipt for the entry's sequence number, which may be that of an earlier entry, or
   * null if the entry is skipped.
   */
  synchronized Receipt executeEntry(Entry entry) {
    long sequence = entry.content().sequence();
    boolean isSkipped =
        (entry.epoch() < 0 && !passesFence(entry))
            || (sequence > Claims.FIRST_SEQUENCE && findReceipt(sequence - 1) == null)
            || (enforcesGapBound
                && sequence < Claims.FIRST_SEQUENCE
                && sequence >= Outbox.GAP_BOUND
                && findReceipt(sequence - Outbox.GAP_BOUND) == null);
    if (!isSkipped && findReceipt(sequence) == null) {
      byte[] message =
          Entry.createSignedBytes(history.getChainId(), entry.epoch(), entry.content());
      InvalidDataException.require(
          passesFence(entry)
              && LibraryVerifier.INSTANCE.verify(
                  createKey("gateway").getPublicKey(), message, entry.signature()),
          "the entry is not signed for epoch %d",
          history.getEpoch());
      Outcome outcome =
          entry.content().operation() instanceof Operation.Transfer transfer
              ? (transfer.amount() > BALANCE
                  ? Outcome.REJECTED_INSUFFICIENT_FUNDS
                  : Outcome.APPLIED)
              : entry.content().operation() instanceof Operation.Malformed
                  ? Outcome.REJECTED_MALFORMED
                  : entry.content().operation() instanceof Operation.Reservation
                      ? Outcome.APPLIED
                      : Outcome.CANCELLED;
      appendBlock(
          entry,
          entry.content().operation() instanceof Operation.Claim claim
              ? checkClaim(claim)
              : outcome);
    }
    return findReceipt(entry.content().sequence());
  }

  synchronized void appendBlock(Entry entry, Outcome outcome) {
    int height = executions.size() + 1;
    BlockHeader header =
        createHeader(
            Instance.MAIN,
            height,
            Digest.ZERO,
            entry.content().hashResult(outcome),
            buildHistory(height).getRoot());
    executions.add(new Execution(header, entry, outcome));
  }

  synchronized Receipt findReceipt(long sequence) {
    return findReceipt(GATEWAY_ID, sequence);
  }

  synchronized Receipt findReceipt(int gatewayId, long sequence) {
    return streamExecutions(gatewayId)
        .filter(execution -> execution.entry.content().sequence() == sequence)
        .findFirst()
        .map(
            execution ->
                new Receipt(
                    execution.entry.content(),
                    execution.outcome,
                    0,
                    List.of(),
                    createProof((int) execution.header.height())))
        .orElse(null);
  }

  synchronized void certifyCheckpoint() {
    checkpointHeight = executions.size();
  }

  /**
   * Closes the epoch with a winner that has only the first {@code winnerHeight} blocks, and
   * excludes banks 0 and 1.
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
        IntStream.of(0, 1)
            .mapToObj(
                bank ->
                    new Proof.Culprit(
                        createKey("replica" + bank).getPublicKey(),
                        signStatement(first, bank),
                        signStatement(second, bank)))
            .toList();
    Decision decision =
        new Decision(
            List.of(),
            List.of(new Proof(first, second, null, culprits)),
            null,
            getHeader(winnerHeight),
            List.of(),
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

  /** Adds the gateway's used numbers at the last checkpoint, with their proof. */
  synchronized void addRegistryProof(Wire.GetGatewayResponse.Builder response) {
    List<Range<Long>> usedSequences = new ArrayList<>();
    if (usedPrefixLength > 0) {
      usedSequences.add(Range.closedOpen(0L, usedPrefixLength));
    }
    executions.subList(0, checkpointHeight).stream()
        .filter(execution -> !isClaim(execution.entry))
        .map(execution -> execution.entry.content().sequence())
        .forEach(sequence -> usedSequences.add(Range.closedOpen(sequence, sequence + 1)));
    // One admin key, no approval, and one gateway.
    var registry =
        new ByteWriter()
            .writeInt(1)
            .writeLong(0)
            .writeKey(createKey("admin0").getPublicKey())
            .writeInt(0)
            .writeInt(1)
            .writeInt(GATEWAY_ID)
            .writeKey(createKey("gateway").getPublicKey())
            .writeBoolean(false)
            .writeLong(0)
            .writeList(
                usedSequences,
                (writer, range) ->
                    writer.writeLong(range.lowerEndpoint()).writeLong(range.upperEndpoint()));
    var fragment = new RegistryProof.Fragment(0, registry.toBytes());
    MerkleTree state =
        MerkleTree.fromLeafHashes(
            List.of(Digest.ZERO, Merkle.hashLeaf(fragment.encode()), Merkle.EMPTY_ROOT));
    Statement statement =
        Statement.forAttestation(
                history.getEpoch(), getHeader(checkpointHeight).computeId(), state.getRoot())
            .withKind(StatementKind.CONFIRM);
    response
        .setCheckpoint(WireCodec.encodeValue(certifyStatement(statement)))
        .setRegistryProof(
            WireCodec.encodeValue(
                new RegistryProof(1, 3, List.of(fragment), List.of(state.getPath(1)))));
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
        0,
        0,
        null);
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

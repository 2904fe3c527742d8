package org.zinnia.ledger;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/**
 * A ledger with its chain, a block store and an index, driven as a replica would drive them. Its
 * table is so small that the index decides most ids.
 */
final class TestChain implements BlockSource {
  static final KeyTableLimits SMALL_TABLE = new KeyTableLimits(2, 1, Integer.MAX_VALUE);

  final MemoryPaymentIndex paymentIndex = new MemoryPaymentIndex();
  final FakeVerifier verifier = new FakeVerifier();
  final CertificateVerifier certificateVerifier =
      new CertificateVerifier(Fixtures.CHAIN_ID, verifier);
  final Ledger ledger;
  final List<FullBlock> chain =
      new ArrayList<>(List.of(FullBlock.createGenesis(Fixtures.CHAIN_ID)));
  final Map<BlockId, FullBlock> blocks = new HashMap<>();
  final List<Long> committedReadHeights = new ArrayList<>();
  RuleVersion rules = RuleVersion.CURRENT;
  boolean hasEntryIndex = true;
  boolean isEntryIndexPending;
  boolean drawsControls = true;
  long timeMillis;
  BankChanges bankChanges;
  int culpritCount;
  LimitFinality limitFinality = LimitFinality.ALL_FINAL;
  private long nextProofSequence = 1L << 50;
  private List<Report> reports = List.of();

  TestChain(Genesis genesis, KeyTableLimits keyLimits) {
    ledger = Ledger.fromGenesis(genesis, certificateVerifier, keyLimits);
    ledger.setPaymentIndex(paymentIndex);
  }

  TestChain(Genesis genesis) {
    this(genesis, SMALL_TABLE);
  }

  TestChain(RuleVersion rules) {
    this();
    this.rules = rules;
  }

  TestChain() {
    this(Fixtures.createGenesis());
  }

  /** Returns batches of {@link #rules}. */
  List<Batch> createBatches(List<TestEntry> entries, int batchSize) {
    return rules.isLegacy()
        ? Fixtures.createLegacyBatches(entries, batchSize)
        : Fixtures.createBatches(entries, batchSize);
  }

  /** Returns why the next block would skip each entry, or null. */
  List<Outcome> checkAdmission(TestEntry... entries) {
    return Stream.of(entries)
        .map(entry -> ledger.checkAdmission(Batch.of(0, 0, List.of(entry.toGroup())), 0))
        .toList();
  }

  List<Outcome> executeEntries(TestEntry... entries) {
    return executeEntries(List.of(entries));
  }

  /** Adds the proof of possession before each rotation, and omits the outcomes of those entries. */
  List<Outcome> executeEntries(List<TestEntry> entries) {
    var proven = new ArrayList<TestEntry>();
    var signers = new ArrayList<>(ledger.getAdminKeys(ledger.getHeight()));
    for (TestEntry entry : entries) {
      if (rules.isAtLeast(RuleVersion.VERSION_3)
          && entry.content().operation() instanceof Operation.RotateAdminKey(PublicKey key)) {
        signers.stream()
            .filter(entry.key()::equals)
            .findFirst()
            .ifPresent(signer -> proven.addAll(createProof(entry, signer, key)));
        signers.add(key);
      }
      proven.add(entry);
    }
    return executeWithoutProofOutcomes(createBatches(proven, 5000));
  }

  private List<TestEntry> createProof(TestEntry rotation, PublicKey signer, PublicKey key) {
    int adminId = rotation.content().gatewayId();
    return Fixtures.createProvenRotation(Ids.getGatewayBank(adminId), key).stream()
        .limit(KeyPossession.PART_COUNT)
        .map(part -> new EntryContent(adminId, nextProofSequence++, part))
        .map(content -> Fixtures.signEntry(rotation.epoch(), signer, content))
        .toList();
  }

  private List<Outcome> executeWithoutProofOutcomes(List<Batch> batches) {
    var remaining = Fixtures.decodeOutcomes(executeBatches(batches)).iterator();
    var outcomes = new ArrayList<Outcome>();
    for (Batch batch : batches) {
      for (int index = 0; index < batch.getEntryCount(); index++) {
        Outcome outcome = remaining.next();
        if (batch.getOperationKind(index) != Operation.PROVE_ADMIN_KEY) {
          outcomes.add(outcome);
        }
      }
    }
    return outcomes;
  }

  byte[] executeBatches(List<Batch> batches) {
    RuleVersion blockRules = ledger.isReplaying() ? ledger.getReplayRules() : rules;
    byte[] outcomes = ledger.execute(batches, timeMillis, rules, limitFinality);
    appendBlock(batches, outcomes, blockRules);
    return outcomes;
  }

  void appendBlock(List<Batch> batches, byte[] outcomes, RuleVersion blockRules) {
    int resultCount =
        (int)
            Fixtures.decodeOutcomes(outcomes).stream()
                .filter(outcome -> !outcome.isSkipped())
                .count();
    // The view makes every block id unique. The ledger reads none of the omitted digests.
    var header =
        new BlockHeader(
            Fixtures.CHAIN_ID,
            ledger.getEpoch(),
            Instance.MAIN,
            blocks.size(),
            chain.size(),
            getTipId().hash(),
            Rank.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            Digest.ZERO,
            resultCount,
            Digest.ZERO,
            0,
            0,
            blockRules.getHeaderFlags(),
            timeMillis,
            blockRules.isLegacy() ? null : ledger.getHorizon());
    var block =
        new FullBlock(
            new Block(
                header,
                new EntryPayload(batches.stream().map(Batch::getDigest).toList(), outcomes),
                null),
            batches);
    blocks.put(header.computeId(), block);
    chain.add(block);
    paymentIndex.addBlock(block);
    ledger.setIndexedHeight(header.height());
  }

  /** Undoes the blocks above {@code height} and returns them as a segment. */
  DisplacedSegment rollBackTo(long height) {
    BlockId tip = getTipId();
    while (ledger.getHeight() > height) {
      FullBlock block = chain.removeLast();
      ledger.undo(block.batches(), block.getOutcomes());
    }
    paymentIndex.rollBack(height);
    return new DisplacedSegment(tip, height, height, true);
  }

  /** Executes the entries at or above the attested block of the next decision. */
  void executeOnWinner(boolean isAttested, TestEntry... entries) {
    executeEntries();
    attestTip();
    LimitFinality previous = limitFinality;
    setFinalHeight(ledger.getHeight());
    executeEntries(entries);
    limitFinality = previous;
    if (isAttested) {
      attestTip();
    }
  }

  void setFinalHeight(long finalHeight) {
    limitFinality = (_, limitHeight) -> limitHeight <= finalHeight;
  }

  /** Executes one block and undoes it. */
  DisplacedSegment displaceEntries(TestEntry... entries) {
    executeEntries(entries);
    return rollBackTo(ledger.getHeight() - 1);
  }

  /** Makes the tip the next decision's highest attested block. */
  void attestTip() {
    var attested =
        Certificate.of(
            Statement.forAttestation(ledger.getEpoch(), getTipId(), Digest.ZERO),
            BankSet.EMPTY,
            _ -> null);
    var body = new Report.Body(ledger.getEpoch(), BankSet.EMPTY, null, null, attested, List.of());
    reports = List.of(new Report(body, 0, Signature.of(new byte[Signature.LENGTH])));
  }

  ReplayPlan beginEpoch(DisplacedSegment... segments) {
    Map<Integer, ReplicaIdentity> seats = new HashMap<>();
    var culprits = new ArrayList<Proof.Culprit>();
    var signature = Signature.of(new byte[Signature.LENGTH]);
    for (int bank = 0; bank < Fixtures.BANK_COUNT; bank++) {
      seats.put(bank, Fixtures.createMember(bank).replica());
      if (bank < culpritCount) {
        culprits.add(new Proof.Culprit(seats.get(bank).replicaKey(), signature, signature));
      }
    }
    var statement = Statement.forAttestation(0, getTipId(), Digest.ZERO);
    var decision =
        new Decision(
            reports,
            List.of(new Proof(statement, statement, null, culprits)),
            new CommitteeChange(ledger.getEpoch(), 0, List.of(), bankChanges, List.of()),
            chain.getLast().getHeader(),
            List.of(segments),
            List.of());
    bankChanges = null;
    var plan = ReplayPlan.of(decision, rules, new Committee(ledger.getEpoch(), seats, List.of()));
    ledger.beginEpoch(plan, this);
    return plan;
  }

  List<Outcome> replayBlock() {
    return executeWithoutProofOutcomes(ledger.getReplayBatches());
  }

  List<Outcome> finishReplay() {
    var outcomes = new ArrayList<Outcome>();
    while (ledger.isReplaying()) {
      outcomes.addAll(replayBlock());
    }
    return outcomes;
  }

  List<Outcome> replaySegments(DisplacedSegment... segments) {
    beginEpoch(segments);
    return finishReplay();
  }

  /** Returns a new ledger, restored through the chunks of {@code snapshot}. */
  Ledger restoreLedger(LedgerSnapshot snapshot) {
    Ledger restored =
        Ledger.fromSnapshot(
            LedgerSnapshot.fromChunks(Fixtures.listChunks(snapshot)),
            certificateVerifier,
            new GatewayKeys(certificateVerifier));
    restored.setPaymentIndex(paymentIndex);
    restored.setIndexedHeight(snapshot.getHeight());
    return restored;
  }

  long getBalance(long accountId) {
    return ledger.getAccount(accountId).balance();
  }

  Digest getStateRoot() {
    return ledger.takeSnapshot().getStateRoot();
  }

  @Override
  public FullBlock getBlock(BlockId id) {
    return blocks.get(id);
  }

  @Override
  public BlockHeader getHeader(BlockId id) {
    return blocks.containsKey(id) ? blocks.get(id).getHeader() : null;
  }

  @Override
  public BlockId getCommittedId(long height) {
    committedReadHeights.add(height);
    return chain.get((int) height).getHeader().computeId();
  }

  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    if (isEntryIndexPending) {
      return PENDING_HEIGHT;
    }
    var heights = new ArrayList<Long>();
    for (FullBlock block : chain) {
      block.visitResults(
          (batch, index, _, _) -> {
            if (batch.getGatewayId(index) == gatewayId
                && batch.hasSequence(index)
                && batch.getSequence(index) == sequence) {
              heights.add(block.getHeader().height());
            }
          });
    }
    return hasEntryIndex && !heights.isEmpty() ? heights.getFirst() : -1;
  }

  private BlockId getTipId() {
    return chain.getLast().getHeader().computeId();
  }
}

package org.zinnia.client.feed;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventId;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * What a feed has delivered, and how much of that a trusted replica has confirmed. All of it is in
 * the cursor, whose size does not depend on the number of events.
 *
 * <p>A mark is a position with a keyed sum over the events up to it, which no replica can compute.
 * An audit reads from the confirmed mark at a trusted replica, without delivering anything. If it
 * reaches the delivered mark with another sum, a replica omitted something, and the feed goes back.
 * It goes back to the marks of closed epochs first: a replica withdraws the events of a branch that
 * the recovery missed only if it gets a cursor on that branch. Not thread-safe.
 */
public final class FeedTracker {
  /** About 16 minutes at the peak. The older of two anchors is at least this far back. */
  static final long ANCHOR_INTERVAL_BLOCK_COUNT = 16_384;

  /** If untrusted replicas supply a feed for this long without a confirmation, it is pinned. */
  public static final long RETURN_TIMEOUT_MILLIS = 120_000;

  private static final byte EVENT = 0;
  private static final byte REVERSAL = 1;

  private final Wire.FeedState.Builder state;
  private final HashFunction hash;
  private Wire.FeedState.Mark confirmed;

  /** The sum of its progress counts the transfers up to the height of its target. */
  private final Wire.FeedState.Audit.Builder audit = Wire.FeedState.Audit.newBuilder();

  /** The last block with delivered events, once a reversal has shown that it is displaced. */
  private ByteString withdrawnBlock = ByteString.EMPTY;

  private int withdrawnEpoch;

  /** Consecutive events are of one block, whose header is hashed once. */
  private @Nullable BlockHeader lastHeader;

  private Digest lastBlockHash = Digest.ZERO;
  private long lastBlockSalt;

  /**
   * Throws {@link InvalidDataException} if {@code cursor} is of another chain or bank.
   *
   * @param random gives the key of a new feed
   */
  public FeedTracker(
      Wire.EventCursor cursor, EpochHistory history, int bank, RandomGenerator random) {
    WireCodec.requireCursorOwner(cursor, history.getChainId(), bank);
    Wire.EventCursor position =
        cursor.toBuilder()
            .clearFeedState()
            .setChainId(WireCodec.encodeValue(history.getChainId()))
            .setBank(bank)
            .setHeight(Math.max(cursor.getHeight(), cursor.getStartHeight()))
            .build();
    state = cursor.getFeedState().toBuilder();
    confirmed = createMark(position, state.getConfirmedSum());
    if (state.getAnchorsCount() == 0) {
      state.setKeyLow(random.nextLong()).setKeyHigh(random.nextLong()).addAnchors(confirmed);
      state.setCheckedEpoch(history.getEpoch());
    }
    hash = Hashing.sipHash24(state.getKeyLow(), state.getKeyHigh());
    loadAudit();
  }

  /** Returns to {@code cursor}, a result of {@link #createCursor}. */
  public void restoreCursor(Wire.EventCursor cursor) {
    state.clear().mergeFrom(cursor.getFeedState());
    confirmed = createMark(cursor.toBuilder().clearFeedState().build(), state.getConfirmedSum());
    withdrawnBlock = ByteString.EMPTY;
    loadAudit();
  }

  public Wire.EventCursor createCursor() {
    state.setConfirmedSum(confirmed.getSum()).clearAudit();
    if (hasUnconfirmedEvents() || isPinned()) {
      state.setAudit(audit.setMarksHash(hashMarks()));
    }
    return confirmed.getPosition().toBuilder().setFeedState(state).build();
  }

  public Wire.EventCursor getDeliveredPosition() {
    return getDelivered().getPosition();
  }

  /**
   * Returns a cursor for a new feed that has no event above the confirmed final height. A higher
   * start_height would also omit the reversals of every branch that ends at or below it.
   */
  public Wire.EventCursor createRestartCursor(int epoch) {
    Wire.EventCursor position = confirmed.getPosition();
    long height = Math.max(position.getFinalHeight(), position.getStartHeight());
    return Wire.EventCursor.newBuilder()
        .setChainId(position.getChainId())
        .setBank(position.getBank())
        .setEpoch(epoch)
        .setStartHeight(position.getStartHeight())
        .setHeight(height)
        .setFinalHeight(height)
        .addAllSegments(position.getSegmentsList())
        .build();
  }

  /** The same for a caller that withdraws the events itself, and opens a new feed. */
  public Wire.EventCursor createLostBranchCursor(int epoch) {
    return createRestartCursor(epoch).toBuilder()
        .setFeedState(Wire.FeedState.newBuilder().setWithdrawalEpoch(epoch))
        .build();
  }

  /**
   * Continues from {@code cursor}, a result of {@link #createRestartCursor}. The caller keeps the
   * events up to {@code repeatedHeight}, and has withdrawn the later ones. Reversals can repeat at
   * any height, and at any later time.
   */
  public void restartFeed(Wire.EventCursor cursor, long repeatedHeight) {
    confirmed = createMark(cursor, 0);
    audit.clear();
    state.clearDelivered().clearClosedEpochMarks().clearConfirmingBanks();
    state.setWithdrawalEpoch(cursor.getEpoch());
    state.clearAnchors().addAnchors(confirmed).setRepeatedHeight(Math.max(1, repeatedHeight));
  }

  /** Returns a height above which no event has been delivered. */
  public long getMaximumHeight() {
    long height = Math.max(getDeliveredPosition().getHeight(), state.getRepeatedHeight());
    for (Wire.FeedState.Mark mark : state.getClosedEpochMarksList()) {
      height = Math.max(height, mark.getPosition().getHeight());
    }
    return height;
  }

  /**
   * Returns whether the feed is passing again over blocks that it has delivered, or {@code batch}
   * can reverse events that the caller has withdrawn already.
   */
  public boolean isRepeating(FeedVerifier.VerifiedBatch batch) {
    return state.getRepeatedHeight() > 0
        || hasLegacyEvent(batch)
        || (!batch.transfers().isEmpty()
            && batch.transfers().getFirst().blockProof().header().height()
                <= state.getOmissionHeight())
        || batch.reversals().stream()
            .anyMatch(
                reversal -> reversal.displacedReceipt().getEpoch() < state.getWithdrawalEpoch());
  }

  /**
   * Returns whether the block of the reversals in {@code batch} can have been delivered under
   * another tip. A replica that lacks that tip's branch cannot tell. All replicas divide the
   * branches that the decisions list in the same way.
   */
  public boolean overlapsOtherBranch(FeedVerifier.VerifiedBatch batch, EpochHistory history) {
    if (batch.reversals().isEmpty()) {
      return false;
    }
    if (isListedUnderOtherTip(batch, history)) {
      return true;
    }
    Receipt first = batch.reversals().getFirst().displacedReceipt();
    long parentHeight = first.blockProof().header().height() - 1;
    ByteString tip = WireCodec.encodeValue(first.blockProof().certificate().getBlockId().hash());
    Set<ByteString> listedTips = FeedVerifier.collectListedTips(history);
    return getDeliveredPosition().getSegmentsList().stream()
        .filter(segment -> !segment.getTipHash().equals(tip))
        .filter(segment -> !listedTips.containsAll(List.of(tip, segment.getTipHash())))
        .anyMatch(
            segment ->
                segment.getHeight() == parentHeight
                    ? segment.getLeafIndex() > first.leafIndex()
                    : segment.getHeight() > parentHeight);
  }

  /**
   * Call this before {@link #isRepeating} for {@code batch}. Nothing proves that a recovery has
   * displaced the final blocks that a replica passes again.
   */
  public void detectRewind(FeedVerifier.VerifiedBatch batch, EpochHistory history) {
    Wire.EventCursor delivered = getDeliveredPosition();
    if (!batch.reversals().isEmpty()) {
      BlockHeader header = batch.reversals().getFirst().displacedReceipt().blockProof().header();
      if (WireCodec.encodeValue(header.computeId()).equals(delivered.getEventBlock())) {
        withdrawnBlock = delivered.getEventBlock();
        withdrawnEpoch = header.epoch();
      }
    }
    long firstHeight =
        batch.transfers().isEmpty()
            ? batch.position().getHeight() + 1
            : batch.transfers().getFirst().blockProof().header().height();
    if (firstHeight <= delivered.getHeight()) {
      long retainedHeight = computeRetainedHeight(delivered, history);
      if (firstHeight <= retainedHeight) {
        state.setRepeatedHeight(Math.max(state.getRepeatedHeight(), retainedHeight));
      }
    }
  }

  /** Withdraws the confirmations of replicas that a new epoch record proves faulty. */
  public void distrustProvenReplicas(EpochHistory history) {
    for (int epoch = state.getCheckedEpoch(); epoch < history.getEpoch(); epoch++) {
      BankSet proven =
          history
              .getCommittee(epoch)
              .findBanks(Proof.collectKeys(history.getRecords().get(epoch).getAllProofs()));
      if (state.getConfirmingBanksList().stream().anyMatch(proven::contains)) {
        state.setDelivered(getDelivered()).clearConfirmingBanks();
        confirmed = state.getAnchors(0);
        state.clearAnchors().addAnchors(confirmed);
      }
      cancelAudit();
      state.setCheckedEpoch(epoch + 1);
    }
  }

  /**
   * Returns whether an earlier feed has checked an epoch above {@code epoch}. Its record can prove
   * the trusted replica faulty and is not checked again, so {@code epoch} must confirm nothing.
   */
  public boolean isAheadOf(int epoch) {
    return state.getCheckedEpoch() > epoch;
  }

  /** Records the delivery of {@code batch}, which must continue from the delivered position. */
  public void recordBatch(
      FeedVerifier.VerifiedBatch batch, int replicaBank, boolean isTrusted, EpochHistory history) {
    Wire.EventCursor position = batch.position();
    Wire.EventCursor previous = getDeliveredPosition();
    // The events of a lost branch are withdrawn down to the final height, which is only a claim.
    if (position.getFinalHeight() > previous.getFinalHeight()
        ? !isTrusted
        : position.getHeight() > previous.getHeight()
            && position.getEpoch() == previous.getEpoch()) {
      position = position.toBuilder().setFinalHeight(previous.getFinalHeight()).build();
    }
    Wire.FeedState.Mark mark =
        createMark(position, getDelivered().getSum() + computeSum(batch, Long.MAX_VALUE));
    if (batch.isSettled() && batch.position().getHeight() >= state.getRepeatedHeight()) {
      state.clearRepeatedHeight();
    }
    if (!isTrusted && isLastMarkOfBranch(previous, history)) {
      state.addClosedEpochMarks(state.getDelivered());
    }
    if (FeedVerifier.isAtSegmentLimit(position, history) || isListedUnderOtherTip(batch, history)) {
      // The segments no longer show every delivered reversal, so those can come again.
      state.setWithdrawalEpoch(Math.max(state.getWithdrawalEpoch(), position.getEpoch()));
    }
    if (isTrusted) {
      addConfirmingBank(replicaBank);
    }
    if (isTrusted && !state.hasDelivered()) {
      confirmMark(mark);
    } else {
      state.setDelivered(mark);
      updateAuditTarget(batch, isTrusted);
    }
    releasePin();
  }

  /** Adds the time in which an untrusted replica has supplied the last batches. */
  public void addUnconfirmedTime(long durationMillis) {
    audit.setUnconfirmedMillis(audit.getUnconfirmedMillis() + durationMillis);
    if (audit.getUnconfirmedMillis() >= RETURN_TIMEOUT_MILLIS && !isPinned()) {
      pinFeed();
    }
  }

  /**
   * Returns whether the feed needs its own replica, however slow that is: after a difference, or
   * without a confirmation for {@link #RETURN_TIMEOUT_MILLIS}.
   */
  public boolean isPinned() {
    return audit.getPinnedHeight() > 0;
  }

  /** Ends a pin whose replica has failed. */
  public void cancelPin() {
    if (isPinned()) {
      audit.clearPinnedHeight().clearUnconfirmedMillis();
    }
  }

  public boolean hasUnconfirmedEvents() {
    return state.hasDelivered();
  }

  /** Returns the height that the feed has reached with the last recorded batch. */
  public long computeDeliveredHeight(boolean isOnHistory, EpochHistory history) {
    Wire.EventCursor position = getDeliveredPosition();
    return isOnHistory ? position.getHeight() : computeSurvivingHeight(position, history);
  }

  /** Returns the height up to which a trusted replica has supplied or confirmed every event. */
  public long computeCompleteHeight(long deliveredHeight, EpochHistory history) {
    return hasUnconfirmedEvents()
        ? Math.min(deliveredHeight, computeSurvivingHeight(confirmed.getPosition(), history))
        : deliveredHeight;
  }

  /** Returns the position from which the audit continues, or null if none is possible now. */
  public Wire.@Nullable EventCursor findAuditPosition() {
    return audit.hasTarget() ? getAuditProgress().getPosition() : null;
  }

  public enum AuditResult {
    CONTINUING,
    EQUAL,
    /** The feed is pinned. Its block can be on a branch that only a cursor on it can withdraw. */
    DIFFERENT,
    /** The delivered position has gone back for an omission. */
    REWOUND
  }

  /** Records a batch that continues from {@link #findAuditPosition} at a trusted replica. */
  public AuditResult recordAuditBatch(FeedVerifier.VerifiedBatch batch, int replicaBank) {
    Wire.FeedState.Mark target = audit.getTarget();
    long targetHeight = target.getPosition().getHeight();
    long sum = getAuditProgress().getSum() + computeSum(batch, targetHeight);
    addConfirmingBank(replicaBank);
    if (!batch.isOnHistory() || batch.position().getHeight() < targetHeight) {
      audit.setProgress(createMark(batch.position(), sum));
      return AuditResult.CONTINUING;
    }
    boolean isTargetTrusted = audit.getIsTargetTrusted();
    cancelAudit();
    if (sum != target.getSum()) {
      pinFeed();
      if (!isTargetTrusted) {
        return AuditResult.DIFFERENT;
      }
      rewindForOmission();
      return AuditResult.REWOUND;
    }
    // An untrusted replica can have claimed to pass a branch that the trusted one gets later.
    Wire.FeedState.Mark.Builder mark = (isTargetTrusted ? getDelivered() : target).toBuilder();
    mark.getPositionBuilder().clearSegments().addAllSegments(batch.position().getSegmentsList());
    if (isTargetTrusted) {
      confirmMark(mark.build());
      state.clearDelivered();
      releasePin();
    } else {
      mark.getPositionBuilder()
          .setFinalHeight(Math.min(batch.position().getFinalHeight(), targetHeight));
      confirmMark(mark.build());
      audit.clear();
    }
    state.clearClosedEpochMarks();
    return AuditResult.EQUAL;
  }

  /**
   * The target follows the feed until the audit starts, or until a trusted replica takes over. It
   * stays then, so that every audit ends, however fast the feed advances.
   */
  private void updateAuditTarget(FeedVerifier.VerifiedBatch batch, boolean isTrusted) {
    if (!batch.reversals().isEmpty()) {
      // The audit would count these, which its target lacks.
      cancelAudit();
    }
    if (!isTrusted) {
      audit.setIsTargetTrusted(false);
    }
    if (batch.isOnHistory() && !audit.hasProgress() && !audit.getIsTargetTrusted()) {
      audit.setTarget(state.getDelivered()).setIsTargetTrusted(isTrusted);
    }
  }

  /**
   * Returns whether {@code position} can be displaced, and no other mark has its block. Only such a
   * mark can get the reversals that an untrusted replica omits when it leaves the branch.
   */
  private boolean isLastMarkOfBranch(Wire.EventCursor position, EpochHistory history) {
    return state.hasDelivered()
        && Stream.concat(Stream.of(confirmed), state.getClosedEpochMarksList().stream())
            .noneMatch(mark -> mark.getPosition().getBlockHash().equals(position.getBlockHash()))
        && position.getEpoch() <= history.getEpoch()
        && !position.getBlockHash().isEmpty()
        && !isSurviving(position, history);
  }

  /**
   * Returns whether the block of the reversals is below the listed segment of its certified tip.
   */
  private static boolean isListedUnderOtherTip(
      FeedVerifier.VerifiedBatch batch, EpochHistory history) {
    if (batch.reversals().isEmpty()) {
      return false;
    }
    BlockProof proof = batch.reversals().getFirst().displacedReceipt().blockProof();
    BlockId tip = proof.certificate().getBlockId();
    return history.getRecords().stream()
        .flatMap(record -> record.decision().displaced().stream())
        .anyMatch(
            segment ->
                segment.tip().equals(tip) && proof.header().height() <= segment.parentHeight());
  }

  private void cancelAudit() {
    audit.clearTarget().clearIsTargetTrusted().clearProgress();
  }

  private Wire.FeedState.Mark getAuditProgress() {
    return audit.hasProgress() ? audit.getProgress() : confirmed;
  }

  private void loadAudit() {
    audit.clear();
    if (state.getAudit().getMarksHash() == hashMarks()) {
      audit.mergeFrom(state.getAudit());
    }
  }

  private long hashMarks() {
    Hasher hasher = hash.newHasher().putInt(state.getCheckedEpoch());
    for (Wire.FeedState.Mark mark : List.of(confirmed, state.getDelivered())) {
      hasher.putLong(mark.getPosition().getHeight()).putLong(mark.getSum());
    }
    return hasher.hash().asLong();
  }

  /** The pin ends at a confirmation of the present height, so it includes a second pass. */
  private void pinFeed() {
    audit.setPinnedHeight(
        Math.max(Math.max(1, audit.getPinnedHeight()), getDeliveredPosition().getHeight()));
  }

  private void releasePin() {
    if (!hasUnconfirmedEvents() && confirmed.getPosition().getHeight() >= audit.getPinnedHeight()) {
      audit.clear();
    }
  }

  private static long computeSurvivingHeight(Wire.EventCursor position, EpochHistory history) {
    return Math.max(
        position.getStartHeight(),
        isSurviving(position, history) ? position.getHeight() : position.getFinalHeight());
  }

  /** A block of a closed epoch can be displaced although its position is of a later epoch. */
  private static boolean isSurviving(Wire.EventCursor position, EpochHistory history) {
    return !position.getBlockProof().isEmpty()
        && position.getEpoch() <= history.getEpoch()
        && history.classifyBlockProof(
                WireCodec.decodeValue(position.getBlockProof(), BlockProof::read))
            != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
  }

  /**
   * Returns to the mark of a closed epoch, or to the confirmed one, after an audit with another
   * sum. The trusted replica must have supplied the last batch, on its history.
   */
  private void rewindForOmission() {
    Wire.FeedState.Mark delivered = getDelivered();
    state.clearDelivered();
    int lastIndex = state.getClosedEpochMarksCount() - 1;
    if (lastIndex >= 0) {
      state.setDelivered(state.getClosedEpochMarks(lastIndex)).removeClosedEpochMarks(lastIndex);
    }
    state.setRepeatedHeight(
        Math.max(Math.max(1, state.getRepeatedHeight()), delivered.getPosition().getHeight()));
    state.setOmissionHeight(Math.max(state.getOmissionHeight(), state.getRepeatedHeight()));
    // The auditing replica can get a displaced branch at any time after the second pass.
    state.setWithdrawalEpoch(
        Math.max(state.getWithdrawalEpoch(), delivered.getPosition().getEpoch()));
  }

  /**
   * Returns a height above which the caller holds no delivered event. A cursor's final height does
   * not suffice, because it is a replica's claim.
   */
  private long computeRetainedHeight(Wire.EventCursor delivered, EpochHistory history) {
    if (delivered.getEventBlock().isEmpty() || delivered.getBlockProof().isEmpty()) {
      return delivered.getFinalHeight();
    }
    long height = WireCodec.decodeValue(delivered.getEventBlock(), BlockId::read).height();
    if (delivered.getEventBlock().equals(withdrawnBlock)) {
      Decision decision = history.getRecords().get(withdrawnEpoch).decision();
      height = Math.min(height, decision.winner().height());
      for (DisplacedSegment segment : decision.displaced()) {
        height = Math.min(height, segment.forkHeight());
      }
    }
    return Math.max(height, delivered.getFinalHeight());
  }

  /**
   * The cursors of version 0.1.0 did not show what it delivered during a failover, and later ones
   * do not show whether they began as such a cursor. No legacy block follows a newer one.
   */
  private static boolean hasLegacyEvent(FeedVerifier.VerifiedBatch batch) {
    return Stream.concat(
            batch.transfers().stream().limit(1),
            batch.reversals().stream().map(ReversalProof::displacedReceipt))
        .anyMatch(receipt -> receipt.blockProof().header().isLegacy());
  }

  private Wire.FeedState.Mark getDelivered() {
    return state.hasDelivered() ? state.getDelivered() : confirmed;
  }

  private void addConfirmingBank(int bank) {
    if (!state.getConfirmingBanksList().contains(bank)) {
      state.addConfirmingBanks(bank);
    }
  }

  private void confirmMark(Wire.FeedState.Mark mark) {
    confirmed = mark;
    Wire.FeedState.Mark newest = state.getAnchorsList().getLast();
    if (mark.getPosition().getHeight() - newest.getPosition().getHeight()
        >= ANCHOR_INTERVAL_BLOCK_COUNT) {
      state.clearAnchors().addAnchors(newest).addAnchors(mark);
    }
  }

  /** A withdrawn event cancels out, so the sum is the same whichever branches a feed passed. */
  private long computeSum(FeedVerifier.VerifiedBatch batch, long maximumHeight) {
    long sum = 0;
    for (Receipt receipt : batch.transfers()) {
      sum +=
          receipt.blockProof().header().height() <= maximumHeight ? hashEvent(EVENT, receipt) : 0;
    }
    for (ReversalProof reversal : batch.reversals()) {
      Receipt displaced = reversal.displacedReceipt();
      boolean isEvent = FeedVerifier.isAppliedTransfer(displaced);
      sum += hashReversal(reversal);
      sum -= isEvent && batch.withdrawsEvents() ? hashEvent(EVENT, displaced) : 0;
    }
    return sum;
  }

  /**
   * Returns whether the current receipt is in the winner or in a replay. A later one can have
   * executed between the reads of two honest replicas.
   */
  static boolean hasRecoveryReceipt(ReversalProof reversal) {
    Receipt current = reversal.current();
    if (current == null) {
      return false;
    }
    BlockHeader header = current.blockProof().header();
    return header.epoch() <= reversal.displacedReceipt().getEpoch()
        || header.hasFlag(BlockHeader.REPLAY);
  }

  /** Covers the current receipt, which a replica that is later proven faulty can have omitted. */
  private long hashReversal(ReversalProof reversal) {
    long displacedHash = hashEvent(REVERSAL, reversal.displacedReceipt());
    Receipt current = reversal.current();
    if (current == null || !hasRecoveryReceipt(reversal)) {
      return displacedHash;
    }
    long height = current.blockProof().header().height();
    return hash.hashLong(displacedHash + (height << Integer.SIZE) + current.leafIndex()).asLong();
  }

  private long hashEvent(byte kind, Receipt receipt) {
    BlockHeader header = receipt.blockProof().header();
    if (!header.equals(lastHeader)) {
      lastHeader = header;
      lastBlockHash = header.computeId().hash();
      lastBlockSalt = hash.hashBytes(lastBlockHash.encode()).asLong();
    }
    if (!header.isLegacy()) {
      return hash.hashLong(lastBlockSalt + 2L * receipt.leafIndex() + kind).asLong();
    }
    // Stored cursors have this sum for the blocks of format versions 1 to 3.
    EventId id = new EventId(receipt.content().getKey(), lastBlockHash);
    return hash.newHasher().putByte(kind).putBytes(id.encode()).hash().asLong();
  }

  private static Wire.FeedState.Mark createMark(Wire.EventCursor position, long sum) {
    return Wire.FeedState.Mark.newBuilder().setPosition(position).setSum(sum).build();
  }
}

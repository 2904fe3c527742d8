package org.zinnia.simulator.invariant;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/** Checks that a history contains a receipt's entry, or proves what became of it. */
record ReceiptAudit(ClusterOptions options) {
  void checkReceipt(Host host, Receipt receipt) {
    BlockHeader header = receipt.blockProof().header();
    EntryContent content = receipt.content();
    String name =
        "receipt of %s in epoch %d at height %d"
            .formatted(content.getKey(), header.epoch(), header.height());
    if (FinalAudit.isInHistory(host, header)) {
      Receipt current = host.createReader().findReceipt(content.getKey());
      Invariant.LEDGER_IS_CORRECT.check(
          options,
          current == null
              ? header.height() <= findForgottenHeight(host)
              : current.content().equals(content) && current.outcome() == receipt.outcome(),
          () -> "%s answers the %s with %s".formatted(host, name, current));
      return;
    }
    Invariant.SAVED_TRANSFER_IS_NEVER_REVERTED.check(
        options, false, () -> "the %s is not in the history of %s".formatted(name, host));
    ReversalProof proof = host.createReader().findReversalProof(receipt);

    try {
      InvalidDataException.require(proof != null, "it has none");
      Objects.requireNonNull(proof).verify(host.getReplica().getHead().history());
    } catch (InvalidDataException exception) {
      Invariant.REVERSAL_HAS_PROOF.check(
          options,
          false,
          () ->
              "%s cannot prove the reversal of the %s: %s"
                  .formatted(host, name, exception.getMessage()));
    }
    Invariant.SAVED_TRANSFER_IS_FOUND.check(
        options,
        proof != null
            && (proof.current() != null
                || isSkippedAfterRotation(host, receipt)
                || isSkippedAsLate(host, receipt)
                || isBeyondRetention(host, receipt)),
        () -> "%s has no current entry for the %s".formatted(host, name));
  }

  /**
   * A decision that neither cites a commit certificate nor proves more culprits than the fault
   * bound cannot tell a saved block from an abandoned one. Its replay skips what a replaced admin
   * key signed or registered.
   */
  private static boolean isSkippedAfterRotation(Host host, Receipt receipt) {
    EpochHistory history = host.getReplica().getHead().history();
    int gatewayId = receipt.content().gatewayId();
    int bank = Ids.getGatewayBank(gatewayId);
    PublicKey adminKey = host.getReplica().getGatewayKeys().getKey(Ids.createAdminId(bank));
    DisplacedSegment segment = findUncommittedSegment(host, receipt);
    return segment != null
        && hasAdminKeyChange(host, bank, receipt.getEpoch(), segment.forkHeight())
        && (gatewayId == Ids.createAdminId(bank)
            || host.getReplica().readGateway(gatewayId) == null)
        && !history.getCommittee(receipt.getEpoch()).getAdminKeys().get(bank).equals(adminKey);
  }

  /**
   * Returns whether the winner of {@code epoch} above {@code forkHeight}, or a decision or replay
   * after it, has changed the admin key of {@code bank}.
   */
  private static boolean hasAdminKeyChange(Host host, int bank, int epoch, long forkHeight) {
    Set<Integer> rotatedAdminIds = new HashSet<>();
    for (long height = forkHeight + 1; height <= FinalAudit.getHeight(host); height++) {
      FullBlock block = host.getDisk().getCommittedBlock(height);
      if (block != null
          && (block.getHeader().epoch() == epoch
              || block.getHeader().hasFlag(BlockHeader.REPLAY))) {
        block.visitResults(
            (batch, index, outcome, _) -> {
              if (outcome == Outcome.APPLIED
                  && batch.getOperationKind(index) == Operation.ROTATE_ADMIN_KEY) {
                rotatedAdminIds.add(batch.getGatewayId(index));
              }
            });
      }
    }
    return rotatedAdminIds.contains(Ids.createAdminId(bank))
        || host.getReplica().getHead().history().getRecords().stream()
            .skip(epoch)
            .flatMap(record -> record.decision().getBankChanges().keyResets().stream())
            .anyMatch(reset -> reset.bank() == bank);
  }

  /** A replay leaves out a segment that forks below the winner's forgotten height. */
  private static boolean isBeyondRetention(Host host, Receipt receipt) {
    List<EpochRecord> records = host.getReplica().getHead().history().getRecords();
    Branch branch = Branch.find(host.getDisk(), receipt.blockProof().header().computeId());
    return branch != null
        && receipt.getEpoch() < records.size()
        && branch.forkHeight()
            < findForgottenHeight(
                host.getDisk(), records.get(receipt.getEpoch()).decision().winner().height());
  }

  private static long findForgottenHeight(Host host) {
    return findForgottenHeight(
        host.getDisk(), Objects.requireNonNull(host.getDisk().getCommittedTip()).height());
  }

  /** Returns the horizon before the last move in the committed blocks up to {@code height}. */
  static long findForgottenHeight(MemoryDisk disk, long height) {
    return LongStream.iterate(height, lower -> lower > 0, lower -> lower - 1)
        .mapToObj(disk::getCommittedBlock)
        .filter(block -> block != null && !block.getHeader().isLegacy())
        .mapToLong(block -> block.getHeader().getHorizon().height())
        .distinct()
        .skip(1)
        .findFirst()
        .orElse(0);
  }

  /** Such a replay also skips a transfer whose deadline is before the winner's time. */
  private static boolean isSkippedAsLate(Host host, Receipt receipt) {
    EpochHistory history = host.getReplica().getHead().history();
    return findUncommittedSegment(host, receipt) != null
        && receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Transfer transfer
        && transfer.notAfterMillis() != null
        && transfer.notAfterMillis()
            < history.getStartHeader(receipt.getEpoch() + 1).timestampMillis();
  }

  private static @Nullable DisplacedSegment findUncommittedSegment(Host host, Receipt receipt) {
    EpochHistory history = host.getReplica().getHead().history();
    BlockId id = receipt.blockProof().header().computeId();
    if (receipt.getEpoch() >= history.getEpoch()) {
      return null;
    }
    EpochRecord record = history.getRecords().get(receipt.getEpoch());
    return record.decision().displaced().stream()
        .filter(
            segment ->
                !ReplayAudit.isPresumedSaved(history, record, segment)
                    && segment.parentHeight() < id.height())
        .filter(
            segment -> {
              Branch branch = Branch.find(host.getDisk(), segment.tip());
              return branch != null && branch.contains(id);
            })
        .findFirst()
        .orElse(null);
  }
}

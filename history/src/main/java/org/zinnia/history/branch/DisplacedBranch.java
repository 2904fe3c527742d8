package org.zinnia.history.branch;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Displaced blocks under one commit certificate.
 *
 * @param chain the certified block and its ancestors above the fork, in ascending order
 * @param firstIndex the index in {@code chain} of the first block that no earlier branch contains
 */
public record DisplacedBranch(Certificate certificate, List<BlockId> chain, int firstIndex) {
  /**
   * Returns the disjoint branches of the closed epochs, oldest epoch first. The committed chain
   * must contain the last winner. A certificate whose blocks are not all stored gives no branch, so
   * a caller that needs all of them must check the decisions' displaced segments.
   *
   * @param lateCertificates verified certificates that the epoch records may lack. Only those of
   *     the kind COMMIT give a branch.
   */
  public static List<DisplacedBranch> listBranches(
      EpochHistory history, List<Certificate> lateCertificates, BlockSource blocks) {
    List<DisplacedBranch> branches = new ArrayList<>();
    for (EpochRecord record : history.getRecords()) {
      Stream<Certificate> reported =
          record.decision().reports().stream()
              .map(report -> report.body().committedTip())
              .filter(Objects::nonNull)
              .sorted(Comparator.comparing(Certificate::getRank).reversed());
      Stream<Certificate> late =
          lateCertificates.stream()
              .filter(certificate -> certificate.statement().kind() == StatementKind.COMMIT)
              .filter(certificate -> certificate.statement().epoch() == record.getClosedEpoch());
      Set<BlockId> covered = new HashSet<>();
      for (Certificate certificate : Stream.concat(reported, late).toList()) {
        List<BlockId> chain =
            covered.contains(certificate.getBlockId()) || isForLaterEpoch(certificate, blocks)
                ? List.of()
                : readChain(certificate.getBlockId(), blocks);
        if (!chain.isEmpty()) {
          branches.add(
              new DisplacedBranch(
                  certificate, chain, (int) chain.stream().filter(covered::contains).count()));
          covered.addAll(chain);
        }
      }
    }
    return branches;
  }

  /** Returns the epoch whose change displaced this branch. */
  public int getEpoch() {
    return certificate.statement().epoch();
  }

  /** Returns the height of the last block that this branch shares with the surviving history. */
  public long getForkHeight() {
    return chain.getFirst().height() - 1;
  }

  public BlockId getTip() {
    return chain.getLast();
  }

  public List<BlockId> listOwnBlocks() {
    return chain.subList(firstIndex, chain.size());
  }

  /** Returns whether the certificate commits {@code id} as a displaced block. */
  public boolean containsBlock(BlockId id) {
    return id.equals(findBlockId(id.height()));
  }

  public @Nullable BlockId findBlockId(long height) {
    long index = height - chain.getFirst().height();
    return index >= 0 && index < chain.size() ? chain.get((int) index) : null;
  }

  /** Returns whether a block between {@code tip} and the committed chain is not readable. */
  public static boolean hasGap(BlockId tip, BlockSource blocks) {
    return findGap(tip, blocks, _ -> {}) != null;
  }

  /**
   * Returns whether {@code late} is a CONFIRM certificate of a block that is neither committed nor
   * in {@code branches}. It gives no branch, because a listed block's commit certificate is not
   * examined, and only that yields proofs.
   */
  public static boolean isUnlistedConfirmation(
      Certificate late, List<DisplacedBranch> branches, BlockSource blocks) {
    BlockId id = late.getBlockId();
    return late.statement().kind() == StatementKind.CONFIRM
        && !Branch.isCommitted(blocks, id)
        && branches.stream().noneMatch(branch -> branch.containsBlock(id));
  }

  /** A gossiped certificate has no header, and a closed epoch's keys can sign any block id. */
  private static boolean isForLaterEpoch(Certificate certificate, BlockSource blocks) {
    BlockHeader header = blocks.getHeader(certificate.getBlockId());
    return header != null && header.epoch() > certificate.statement().epoch();
  }

  private static List<BlockId> readChain(BlockId tip, BlockSource blocks) {
    List<BlockId> descending = new ArrayList<>();
    return findGap(tip, blocks, descending::add) == null
        ? List.copyOf(descending.reversed())
        : List.of();
  }

  /**
   * Passes {@code tip} and its uncommitted ancestors to {@code consumer}. Returns the first one
   * that is not stored or is below an outstanding backfill, or null if they reach the committed
   * chain.
   */
  static @Nullable BlockId findGap(BlockId tip, BlockSource blocks, Consumer<BlockId> consumer) {
    for (BlockId id = tip; !id.equals(blocks.getCommittedId(id.height())); ) {
      BlockHeader header = id.height() > blocks.getLowestHeight() ? blocks.getHeader(id) : null;
      if (header == null) {
        return id;
      }
      consumer.accept(id);
      id = header.getParentId();
    }
    return null;
  }
}

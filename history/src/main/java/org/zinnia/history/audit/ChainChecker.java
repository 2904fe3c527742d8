package org.zinnia.history.audit;

import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.MerkleFrontier;

/**
 * Checks consecutive blocks against their headers and against each other, without executing them.
 */
public final class ChainChecker {
  private final EpochHistory history;
  private MerkleFrontier ancestors;
  private @Nullable BlockHeader previous;

  /** {@code ancestors} is the history tree below the first block. */
  ChainChecker(EpochHistory history, MerkleFrontier ancestors) {
    this.history = history;
    this.ancestors = ancestors;
  }

  /** Throws unless the header covers exactly this content and its justify certificate is valid. */
  static void verifyBlock(FullBlock block, EpochHistory history) {
    block.verifyContent();
    BlockHeader header = block.getHeader();
    byte[] outcomes = block.getOutcomes();
    long resultCount =
        IntStream.range(0, outcomes.length)
            .filter(index -> !Outcome.fromCode(outcomes[index]).isSkipped())
            .count();
    InvalidDataException.require(
        resultCount == header.resultCount()
            && ResultsTree.build(block.batches(), outcomes).getRoot().equals(header.resultsRoot()),
        "the entries do not match the results root at height %d",
        header.height());
    Certificate justify = block.block().justify();
    if (justify != null) {
      verifyCertificate(justify, StatementKind.PREPARE, history);
    }
  }

  /** Throws unless {@code certificate} is a valid main-chain certificate of {@code kind}. */
  public static void verifyCertificate(
      Certificate certificate, StatementKind kind, EpochHistory history) {
    Statement statement = certificate.statement();
    try {
      InvalidDataException.require(
          statement.kind() == kind && statement.instance() == Instance.MAIN,
          "expected a %s certificate of the main chain",
          kind);
      history
          .getVerifier()
          .verifyCertificate(certificate, kind.selectRule(history.getCommittee(statement.epoch())));
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(
          "the certificate for height " + statement.getHeight() + ": " + exception.getMessage());
    }
  }

  /** Throws unless {@code certificate} is a valid main-chain COMMIT or CONFIRM certificate. */
  static void verifyCommitOrConfirm(Certificate certificate, EpochHistory history) {
    boolean isCommit = certificate.statement().kind() == StatementKind.COMMIT;
    verifyCertificate(
        certificate, isCommit ? StatementKind.COMMIT : StatementKind.CONFIRM, history);
  }

  static void verifyState(CertifiedSnapshot checkpoint, EpochHistory history) {
    verifyCertificate(checkpoint.checkpoint(), StatementKind.CONFIRM, history);
    InvalidDataException.require(
        checkpoint
            .snapshot()
            .getStateRoot()
            .equals(checkpoint.checkpoint().statement().dataDigest()),
        "the ledger state differs from the certified checkpoint at height %d",
        checkpoint.checkpoint().getRank().height());
  }

  /** Returns the id of {@code block}, or throws unless it is valid and extends the previous one. */
  BlockId appendBlock(FullBlock block) {
    verifyBlock(block, history);
    return appendVerifiedBlock(block);
  }

  /** The same for a block that has passed {@link #verifyBlock}. */
  BlockId appendVerifiedBlock(FullBlock block) {
    BlockHeader header = block.getHeader();
    InvalidDataException.require(
        previous == null
            || (header.getParentId().equals(previous.computeId())
                && header.entryCount() == previous.entryCount() + header.resultCount()),
        "the block at height %d does not extend the block before it",
        header.height());
    InvalidDataException.require(
        header.height() == ancestors.size() && header.historyRoot().equals(ancestors.computeRoot()),
        "the history root at height %d does not match the earlier blocks",
        header.height());
    BlockId id = header.computeId();
    ancestors = ancestors.appendLeaf(id.hashHistoryLeaf());
    previous = header;
    return id;
  }
}

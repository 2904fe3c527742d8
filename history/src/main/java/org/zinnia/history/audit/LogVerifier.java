package org.zinnia.history.audit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.storage.Progress;

/**
 * Executes a stored log from the genesis, and checks every signature, outcome and certificate. It
 * decides each id and reference again, from an index of its own.
 */
public final class LogVerifier {

  /**
   * What a verified log contains.
   *
   * @param checkpointHeight that of the checkpoint whose state root was recomputed, or 0
   * @param contentOnlyCount the committed and displaced blocks whose entries' signatures are not
   *     stored, and were not checked
   */
  public record Result(
      BlockId tip,
      long entryCount,
      int epoch,
      long checkpointHeight,
      LogFinality finality,
      long contentOnlyCount) {}

  private LogVerifier() {}

  /** Builds its index in the default temporary directory. */
  public static Result verifyLog(StoredChain chain, Consumer<Progress> progress) {
    return verifyLog(chain, Path.of(System.getProperty("java.io.tmpdir")), progress);
  }

  /**
   * Throws {@link InvalidDataException} for the first fault.
   *
   * @param scratchRoot holds the payment index during the call
   */
  public static Result verifyLog(StoredChain chain, Path scratchRoot, Consumer<Progress> progress) {
    Ledger ledger = Ledger.fromGenesis(chain.history().getGenesis(), chain.history().getVerifier());
    try (ScratchPaymentIndex index = new ScratchPaymentIndex(scratchRoot, chain.store(), ledger);
        BlockPipeline blocks =
            new BlockPipeline(chain, ledger.getGatewayKeys(), chain.findCertifiedHeight())) {
      return verifyBlocks(chain, blocks, ledger, index, progress);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static Result verifyBlocks(
      StoredChain chain,
      BlockPipeline blocks,
      Ledger ledger,
      ScratchPaymentIndex index,
      Consumer<Progress> progress) {
    EpochHistory history = chain.history();
    Certificate committed = chain.findCommitCertificate();
    if (committed != null) {
      ChainChecker.verifyCertificate(committed, StatementKind.COMMIT, history);
    }
    LogFinality finality = LogFinality.computeFinality(chain);
    Certificate checkpoint = chain.findCheckpointCertificate();
    long checkpointHeight = checkpoint == null ? 0 : checkpoint.getRank().height();
    long tipHeight = chain.findCertifiedHeight();
    // The keys of a closed epoch can certify any state, so the saved one is recomputed too.
    List<Certificate> checkpoints =
        Stream.concat(
                Stream.ofNullable(checkpoint),
                Stream.ofNullable(chain.loadCommittedSnapshot()).map(CertifiedSnapshot::checkpoint))
            .distinct()
            .toList();
    InvalidDataException.require(
        checkpoints.stream()
            .mapToLong(stored -> stored.getRank().height())
            .allMatch(height -> height > 0 && height <= tipHeight),
        "the saved snapshot is not of a height from 1 to %d",
        tipHeight);
    ChainChecker checker = new ChainChecker(history, MerkleFrontier.EMPTY);
    FullBlock block = FullBlock.createGenesis(history.getChainId());
    BlockId id = checker.appendBlock(block);
    long contentOnlyCount = 0;
    DisplacedBranchVerifier displaced = new DisplacedBranchVerifier(chain);
    displaced.verifyBranches(ledger);
    BlockId tipId = chain.store().getCommittedId(tipHeight);
    BlockHeader tip = tipId == null ? null : chain.store().getHeader(tipId);
    long entryCount = tip == null ? 0 : tip.entryCount();
    for (long height = 1; height <= tipHeight; height++) {
      block = blocks.takeBlock();
      id = checker.appendVerifiedBlock(block);
      InvalidDataException.require(
          Branch.isCommitted(chain.store(), id),
          "the block at height %d is stored under another hash",
          height);
      chain.beginEpochs(ledger);
      executeBlock(ledger, block);
      index.addBlock(id, block);
      contentOnlyCount += block.isContentOnly() ? 1 : 0;
      for (Certificate stored : checkpoints) {
        if (stored.getRank().height() == height) {
          ChainChecker.verifyState(new CertifiedSnapshot(stored, ledger.takeSnapshot()), history);
        }
      }
      displaced.verifyBranches(ledger);
      progress.accept(
          new Progress("Verifying entries", block.getHeader().entryCount(), entryCount));
    }
    chain.beginEpochs(ledger);
    InvalidDataException.require(
        ledger.getEpoch() == history.getEpoch(),
        "the log lacks the branch that the change of epoch %d chose; a recovery may be in progress",
        ledger.getEpoch());
    return new Result(
        id,
        block.getHeader().entryCount(),
        ledger.getEpoch(),
        checkpointHeight,
        finality,
        contentOnlyCount + displaced.getUncheckedBlockCount());
  }

  static void executeBlock(Ledger ledger, FullBlock block) {
    BlockHeader header = block.getHeader();
    InvalidDataException.require(
        header.epoch() == ledger.getEpoch(),
        "the block at height %d is of epoch %d, expected %d",
        header.height(),
        header.epoch(),
        ledger.getEpoch());
    if (!ledger.isReplaying() && !block.isContentOnly()) {
      block.batches().parallelStream().forEach(ledger.getGatewayKeys()::checkSignatures);
    }
    byte[] outcomes =
        block.isContentOnly()
            ? ledger.executeAudited(block)
            : ledger.execute(
                block.batches(),
                header.timestampMillis(),
                RuleVersion.of(header),
                LimitFinality.fromOutcomes(block.getOutcomes()));
    int index = Arrays.mismatch(outcomes, block.getOutcomes());
    InvalidDataException.require(
        index < 0,
        "entry %d at height %d executes with another outcome than the block states",
        index,
        header.height());
    InvalidDataException.require(
        header.isLegacy() || header.getHorizon().equals(ledger.getHorizon()),
        "the block at height %d names %s, expected %s",
        header.height(),
        header.getHorizon(),
        ledger.getHorizon());
  }
}

package org.zinnia.history.audit;

import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;

/**
 * Reads the committed blocks from height 1, and checks their content and signatures on all cores,
 * ahead of their execution. That checks a signature again if its key has changed meanwhile.
 */
final class BlockPipeline implements AutoCloseable {
  /** Half of the threads can wait for an archive. */
  private static final int THREAD_COUNT =
      Math.min(128, 2 * Runtime.getRuntime().availableProcessors());

  private final StoredChain chain;
  private final GatewayKeys keys;
  private final long lastHeight;
  private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
  private final ArrayDeque<CompletableFuture<FullBlock>> reads = new ArrayDeque<>();
  private long nextHeight = 1;

  BlockPipeline(StoredChain chain, GatewayKeys keys, long lastHeight) {
    this.chain = chain;
    this.keys = keys;
    this.lastHeight = lastHeight;
  }

  /** Returns the next block, which has passed {@link ChainChecker#verifyBlock}, or throws. */
  FullBlock takeBlock() {
    while (reads.size() < THREAD_COUNT && nextHeight <= lastHeight) {
      long height = nextHeight++;
      reads.add(CompletableFuture.supplyAsync(() -> readVerifiedBlock(height), executor));
    }
    try {
      return reads.remove().join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  @Override
  public void close() {
    executor.close();
  }

  private FullBlock readVerifiedBlock(long height) {
    FullBlock block = chain.readCommittedBlock(height);
    ChainChecker.verifyBlock(block, chain.history());
    if (!block.isContentOnly() && !block.getHeader().hasFlag(BlockHeader.REPLAY)) {
      keys.checkSignatures(block.batches());
    }
    return block;
  }
}

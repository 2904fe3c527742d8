package org.zinnia.history.branch;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;

/** A replica's current store, which its host can replace after a failure. Thread-safe. */
public interface ChainSource {
  ChainStore getStore();

  ResultReader getResults();

  /**
   * Runs {@code task} on the replica's thread, the store's only writer. It fails during a reload.
   */
  CompletableFuture<Boolean> runOnCore(Consumer<Replica> task);

  default ChainReader createReader(ChainHead head) {
    return new ChainReader(getResults(), head);
  }

  /** Returns null if the block is not provably committed under {@code head}. */
  default @Nullable BlockProof findBlockProof(ChainHead head, BlockId id) {
    BlockHeader header = getStore().getHeader(id);
    return header == null ? null : createReader(head).findBlockProof(header);
  }
}

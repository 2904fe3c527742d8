package org.zinnia.history.branch;

import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.receipt.ResultReader;

/** A replica's current store, which its host can replace after a failure. Thread-safe. */
public interface ChainSource {
  ChainStore getStore();

  ResultReader getResults();

  /** Returns whether the committed chain extends the winner of the newest closed epoch. */
  boolean isReconciled(ChainHead head);

  /** Queues the write on the store's only writer thread. */
  void saveDocument(String name, byte[] document);
}

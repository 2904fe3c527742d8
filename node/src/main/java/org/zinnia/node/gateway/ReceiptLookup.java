package org.zinnia.node.gateway;

import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.port.ChainStore;
import org.zinnia.ledger.incident.BlockResults;
import org.zinnia.node.ReplicaHost;
import org.zinnia.protocol.chain.BlockProof;

/**
 * Finds the receipts of used sequence numbers on its own thread. It takes everything that is queued
 * and reads each block once, so the cost per receipt falls as the load rises.
 */
final class ReceiptLookup {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReceiptLookup.class);

  private final ReplicaHost host;
  private final ChainAccess chain;
  private final Responder responder;
  private final Executor lookupThread;
  private final Executor intakeThread;
  private final Queue<List<PendingEntry>> queue = new ConcurrentLinkedQueue<>();

  ReceiptLookup(
      ReplicaHost host,
      ChainAccess chain,
      Responder responder,
      Executor lookupThread,
      Executor intakeThread) {
    this.host = host;
    this.chain = chain;
    this.responder = responder;
    this.lookupThread = lookupThread;
    this.intakeThread = intakeThread;
  }

  static Wire.EntryResult.Builder encodeResult(BlockResults block, int leafIndex) {
    return WireCodec.encodeResult(
        UnsafeByteOperations.unsafeWrap(block.copyContent(leafIndex)),
        block.getOutcome(leafIndex),
        leafIndex,
        block.getPath(leafIndex));
  }

  /** An entry for which a read fails gets no answer here, and expires. */
  void queueEntries(List<PendingEntry> entries) {
    queue.add(entries);
    lookupThread.execute(
        () -> {
          try {
            groupByHeight().forEach(this::answerEntries);
          } catch (UncheckedIOException exception) {
            LOGGER.warn("cannot look up receipts: {}", exception.getMessage());
          }
        });
  }

  private NavigableMap<Long, List<PendingEntry>> groupByHeight() {
    ChainStore store = host.getStore();
    NavigableMap<Long, List<PendingEntry>> byHeight = new TreeMap<>();
    for (int count = queue.size(); count > 0; count--) {
      for (PendingEntry entry : queue.remove()) {
        long height =
            entry.sequence < 0 ? -1 : store.findEntryHeight(entry.gatewayId, entry.sequence);
        byHeight.computeIfAbsent(height, _ -> new ArrayList<>()).add(entry);
      }
    }
    return byHeight;
  }

  private void answerEntries(long height, List<PendingEntry> entries) {
    BlockResults block = chain.readCommittedBlock(height);
    BlockProof proof =
        block == null
            ? null
            : chain.createReader(host.getHead()).findBlockProof(block.getBlock().getHeader());
    if (block == null || proof == null) {
      intakeThread.execute(() -> entries.forEach(responder::reportUnused));
      return;
    }
    Wire.BlockReceipts blockProof = WireCodec.encodeBlockProof(proof);
    List<Runnable> answers = new ArrayList<>(entries.size());
    for (PendingEntry entry : entries) {
      int leafIndex = block.findLeafIndex(entry.gatewayId, entry.sequence);
      if (leafIndex < 0) {
        answers.add(() -> responder.reportUnused(entry));
      } else {
        Wire.EntryResult.Builder result = encodeResult(block, leafIndex);
        answers.add(() -> responder.addReceipt(entry, blockProof, result));
      }
    }
    intakeThread.execute(() -> answers.forEach(Runnable::run));
  }
}

package org.zinnia.node.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.audit.RecoveredCluster.createTransfer;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.PaymentWindow;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.feed.ReversalScan;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** The payment index has dropped every height of a fork and of its replay. */
@Timeout(240)
class ForgottenForkTest {
  @Test
  void stillProvesWhatBecameOfEachDisplacedPayment(@TempDir Path directory) throws IOException {
    var displaced = List.of(createTransfer(0, "0:0", "1:0", 1), createTransfer(1, "0:0", "1:0", 2));
    var surviving =
        List.of(
            createTransfer(1, "0:0", "1:0", 9),
            createTransfer(0, "2:0", "1:0", 1),
            createTransfer(1, "2:0", "1:0", 1));
    List<Receipt> receipts = new ArrayList<>();
    try (var cluster =
        RecoveredCluster.recoverFromFork(
            directory,
            NodeHooks.NONE,
            displaced,
            surviving,
            (running, index) -> {
              if (index == 0) {
                displaced.forEach(entry -> receipts.add(running.findReceipt(0, entry.getKey())));
              }
            })) {
      ChainHead real = cluster.getHost(0).getHead();
      long height = real.checkpoint().snapshot().getHeight();
      var head =
          new ChainHead(
              real.history(),
              real.commitCertificate(),
              real.blockConfirmation(),
              real.checkpoint(),
              real.proofs(),
              real.changes(),
              real.isStale(),
              new PaymentWindow(new Horizon(height, 1), height, true));
      var chain = new ReadOnlyChain(dropPayments(cluster.getHost(0).getStore(), height));
      List<ReversalProof> feedProofs = new ArrayList<>();
      var scan = new ReversalScan(chain, head, 0);
      for (var proofs = scan.readProofs(); proofs != null; proofs = scan.readProofs()) {
        feedProofs.addAll(proofs);
      }

      assertThat(receipts)
          .map(receipt -> chain.createReader(head).findReversalProof(receipt).getDisposition())
          .containsExactly(Disposition.REPLAYED, Disposition.REVERTED);
      assertThat(feedProofs)
          .map(proof -> proof.current().content())
          .containsExactly(surviving.getFirst());
    }
  }

  private static ChainStore dropPayments(ChainStore store, long height) {
    var index = new MemoryPaymentIndex();
    index.reset(height);
    return (ChainStore)
        Proxy.newProxyInstance(
            ChainStore.class.getClassLoader(),
            new Class<?>[] {ChainStore.class},
            (_, method, arguments) ->
                method.getName().equals("getPaymentIndex")
                    ? index
                    : method.invoke(store, arguments));
  }

  private record ReadOnlyChain(ChainStore store) implements ChainSource {
    @Override
    public ChainStore getStore() {
      return store;
    }

    @Override
    public ResultReader getResults() {
      return new ResultReader(store);
    }

    @Override
    public CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
      return CompletableFuture.failedFuture(new UnsupportedOperationException());
    }
  }
}

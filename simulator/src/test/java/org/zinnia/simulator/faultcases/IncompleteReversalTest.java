package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Host;

class IncompleteReversalTest {
  @Test
  void doesNotReportAReplayedTransferAsUnusedWhileItsBlockIsUnreadable() {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    Receipt displaced = Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    fork.recoverCluster();
    script.simulation.runUntilCommitted(5);
    ReversalProof complete = Entries.awaitReversalProof(script, TwinFork.WINNER, displaced);
    assertThat(complete.getDisposition()).isEqualTo(Disposition.REPLAYED);
    Host host = script.getHost(TwinFork.WINNER);

    host.getDisk().corruptBlock(complete.current().blockProof().header().computeId());
    ReversalProof proof = host.createReader().findReversalProof(displaced);

    if (proof != null) {
      proof.verify(script.getHead(TwinFork.WINNER).history());
      assertThat(proof.getDisposition()).isEqualTo(Disposition.REPLAYED);
    }
  }
}

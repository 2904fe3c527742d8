package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.world.Host;

/** The outcome does not depend on the disk's free space or the locale. */
class EnvironmentTest {
  /** The epoch change needs all four honest replicas. A node handles a failed write as a crash. */
  @Test
  void completesARecoveryAfterTheDiskIsFullAtEachWrite() {
    int writeCount = 0;
    while (recoverWithFullDisk(writeCount)) {
      writeCount++;
    }

    assertThat(writeCount).isGreaterThan(10);
  }

  @ParameterizedTest
  @ValueSource(strings = {"tr-TR", "ar-EG", "th-TH-u-nu-thai"})
  void reachesTheSameCheckpointUnderAnotherLocale(String languageTag) {
    Locale original = Locale.getDefault();
    Statement expected = recoverToCheckpoint();
    try {
      Locale.setDefault(Locale.forLanguageTag(languageTag));
      assertThat(recoverToCheckpoint()).isEqualTo(expected);
    } finally {
      Locale.setDefault(original);
    }
  }

  /** Returns false if the recovery needs no more than {@code writeCount} writes. */
  private static boolean recoverWithFullDisk(int writeCount) {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    Receipt displaced = Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    fork.healFork();
    Host host = script.getHost(TwinFork.DISPLACED);
    host.getDisk().limitWrites(writeCount);
    try {
      script.runUntilWritable(script.cluster.getHonestBanks(), 1);
      return false;
    } catch (UncheckedIOException exception) {
      host.crashReplica();
    }
    script.simulation.runFor(3_000);
    host.getDisk().limitWrites(Long.MAX_VALUE);
    host.startReplica();

    assertThat(Entries.awaitReversalProof(script, TwinFork.DISPLACED, displaced).getDisposition())
        .isEqualTo(Disposition.REPLAYED);
    assertThat(script.simulation.finishRun()).isNotNull();
    return true;
  }

  private static Statement recoverToCheckpoint() {
    var script = TwinFork.createCluster();
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, HiddenLock.TRANSFER);
    fork.recoverCluster();
    script.runUnderLoad(30);
    return script.getHead(0).checkpoint().checkpoint().statement();
  }
}

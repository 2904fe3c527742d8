package org.zinnia.testbed.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.client.QueryClient;
import org.zinnia.consensus.Replica;
import org.zinnia.ledger.Ledger;
import org.zinnia.node.Node;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.storage.FileChainStore;
import org.zinnia.testbed.simulation.world.Host;

/** The outcome does not depend on the disk's free space, the locale or the JVM's options. */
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

  /**
   * Tests run with {@code -ea} and the packaged build without it, which then makes no difference.
   */
  @ParameterizedTest
  @ValueSource(
      classes = {
        Certificate.class,
        Ledger.class,
        Replica.class,
        FileChainStore.class,
        QueryClient.class,
        Node.class
      })
  void hasNoAssertStatementInTheModuleOf(Class<?> member) throws Exception {
    Path location = Path.of(member.getProtectionDomain().getCodeSource().getLocation().toURI());
    try (var archive = Files.isDirectory(location) ? null : FileSystems.newFileSystem(location);
        var paths = Files.walk(archive == null ? location : archive.getPath("/"))) {
      assertThat(paths.filter(path -> path.toString().endsWith(".class")))
          .isNotEmpty()
          .allSatisfy(
              path ->
                  assertThat(path)
                      .content(StandardCharsets.ISO_8859_1)
                      .doesNotContain("$assertionsDisabled"));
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

package org.zinnia.testbed.layout;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.testbed.check.CheckInput;
import org.zinnia.testbed.record.RecordDirectory;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.WallClock;
import org.zinnia.testbed.scenario.Scenario;

/** The layout of a cluster's directory, which is also the output directory of a run. */
public record ClusterDirectory(Path directory) {
  private static final long SAMPLE_TIMEOUT_MICROS = 20_000_000;

  public ClusterDirectory {
    directory = directory.toAbsolutePath().normalize();
  }

  public ClusterSpecification readSpecification() throws IOException {
    InvalidDataException.require(
        Files.exists(getSpecificationFile()),
        "%s is no cluster directory; create one with 'cluster init'",
        directory);
    return ClusterSpecification.readFile(getSpecificationFile());
  }

  public Genesis readGenesis() throws IOException {
    return Documents.readGenesis(getGenesisFile());
  }

  public CheckInput createCheckInput(@Nullable Scenario scenario) throws IOException {
    ClusterSpecification specification = readSpecification();
    if (scenario != null) {
      specification.requireShape(scenario.shape());
    }
    return new CheckInput(
        specification.shape(),
        new EpochHistory(readGenesis(), LibraryVerifier.INSTANCE),
        scenario,
        getRecords());
  }

  /**
   * Waits until each of {@code replicas} that is running has written a new status sample, which is
   * how the checker knows that it outlived the load. Gives up on one that is paused.
   */
  public void waitForSamples(BankSet replicas) throws IOException, InterruptedException {
    long startMicros = WallClock.getMicros();
    for (int replica : replicas.toArray()) {
      while (getProcessFile(replica).findProcess().isPresent()
          && WallClock.getMicros() - startMicros < SAMPLE_TIMEOUT_MICROS) {
        StatusSample sample = getRecords().getStatusFile(replica).readLastSample();
        if (sample != null && sample.timeMicros() >= startMicros) {
          break;
        }
        Thread.sleep(50);
      }
    }
  }

  public Path getGenesisFile() {
    return directory.resolve("genesis.json");
  }

  public RecordDirectory getRecords() {
    return new RecordDirectory(directory.resolve("records"));
  }

  /** Where a malicious replica leaves the receipt that one gateway withholds until the reveal. */
  public Path getHiddenReceiptFile() {
    return getRecords().directory().resolve("hidden-receipt.json");
  }

  public Path getKeyDirectory() {
    return directory.resolve("keys");
  }

  /** Returns the directory with the keys and data of all replicas. */
  public Path getReplicaRoot() {
    return directory.resolve("replicas");
  }

  public Path getConfigFile(int replica) {
    return getReplicaDirectory(replica).resolve(NodeLayout.CONFIG_FILE_NAME);
  }

  public Path getLogFile(int replica) {
    return getLogDirectory().resolve("replica-" + replica + ".log");
  }

  public ProcessFile getProcessFile(int replica) {
    return new ProcessFile(getReplicaDirectory(replica).resolve("process.pid"));
  }

  /** Exists once the replica has been given the generated history. */
  public Path getHistoryMarker(int replica) {
    return getReplicaDirectory(replica).resolve("history-generated");
  }

  public Path getSpecificationFile() {
    return directory.resolve("cluster.json");
  }

  public Path getReplicaDirectory(int replica) {
    return getReplicaRoot().resolve(Integer.toString(replica));
  }

  public Path getLogDirectory() {
    return directory.resolve("logs");
  }
}

package org.zinnia.node.gateway;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.zinnia.node.FixtureArchives;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;

/** The stopped clusters that earlier releases wrote. */
final class FixtureClusters {
  private FixtureClusters() {}

  /** A genesis fixes the addresses, so concurrent builds on one machine take turns. */
  static FileChannel lockAddresses() throws IOException {
    Path lockFile = Path.of(System.getProperty("java.io.tmpdir"), "zinnia-upgrade-test.lock");
    var channel = FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    channel.lock();
    return channel;
  }

  /** The archive has the disks of the first {@code nodeCount} of four banks. */
  static TestCluster restoreCluster(String name, Path directory, int nodeCount) throws IOException {
    Path fixture = directory.resolve("fixture");
    FixtureArchives.extractArchive(name + "-cluster", fixture);
    Genesis genesis = Documents.readGenesis(fixture.resolve("genesis.json"));
    List<TestNetwork.Bank> banks = new ArrayList<>();
    for (int bank = 0; bank < 4; bank++) {
      ReplicaIdentity identity = genesis.members().get(bank).replica();
      banks.add(
          new TestNetwork.Bank(
              createKey(bank, 0),
              createKey(bank, 1),
              createKey(bank, 2),
              createKey(bank, 3),
              identity.peerAddress(),
              identity.gatewayAddress()));
    }
    var cluster = new TestCluster(directory, new TestNetwork(banks, genesis));
    for (int index = 0; index < nodeCount; index++) {
      for (String part : List.of("data", "signer")) {
        Path path = Path.of("node" + index, part);
        MoreFiles.deleteRecursively(directory.resolve(path));
        Files.move(fixture.resolve(path), directory.resolve(path));
      }
    }
    return cluster;
  }

  private static SoftwareSigningKey createKey(int bank, int role) {
    byte[] seed = new byte[SoftwareSigningKey.SEED_LENGTH];
    Arrays.fill(seed, (byte) (4 * bank + role));
    return SoftwareSigningKey.fromSeed(seed);
  }
}

package org.zinnia.promises.client;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.client.Credentials;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;

/** The gateways of one client: in each bank, the one with {@code gatewayIndex}. */
public record Identities(ClusterDirectory cluster, int gatewayIndex) {
  public Credentials createCredentials(int bank) throws IOException {
    return new Credentials(Ids.createGatewayId(bank, gatewayIndex), deriveKey(bank));
  }

  /** Returns a path in the client's own directory, which is its disk. */
  Path resolveFile(String name) throws IOException {
    return Files.createDirectories(cluster.directory().resolve("client-" + gatewayIndex))
        .resolve(name);
  }

  /** Returns the options by which a command acts as the gateway of {@code bank}. */
  synchronized List<String> createCallerOptions(int bank) throws IOException {
    Path genesisFile = resolveFile("genesis.json");
    Path keyFile = resolveFile(bank + ".key");
    if (!Files.exists(genesisFile)) {
      Files.copy(cluster.getGenesisFile(), genesisFile);
    }
    if (!Files.exists(keyFile)) {
      KeyFiles.write(keyFile, deriveKey(bank));
    }
    return List.of(
        "--genesis=" + genesisFile, "--gateway=" + bank + ":" + gatewayIndex, "--key=" + keyFile);
  }

  private SoftwareSigningKey deriveKey(int bank) throws IOException {
    ClusterSpecification specification = cluster.readSpecification();
    TestKeys keys = new TestKeys(specification.keySeed());
    int number = specification.shape().toGatewayNumber(Ids.createGatewayId(bank, gatewayIndex));
    return gatewayIndex == 0
        ? keys.deriveKey(TestKeys.Role.ADMIN, bank)
        : keys.deriveKey(TestKeys.Role.GATEWAY, number);
  }
}

package org.zinnia.testbed.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.node.upgrade.InstalledRelease;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Proposal;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.release.Release;
import org.zinnia.testbed.layout.TestKeys;

/** A second build for tests of an upgrade: this release with the next protocol version. */
public final class NextRelease {
  public static final Release RELEASE =
      new Release(Release.CURRENT.name() + "-next", Release.CURRENT.protocolVersion() + 1);

  private NextRelease() {}

  /** Copies the launchers and libraries of this process into {@code directory}, which is new. */
  public static InstalledRelease createInstallation(Path directory) throws IOException {
    Files.createDirectory(directory);
    Path bin = Files.createDirectory(directory.resolve("bin"));
    try (Stream<Path> launchers = Files.list(Path.of(System.getProperty("zinnia.home"), "bin"))) {
      for (Path launcher : launchers.toList()) {
        Files.copy(launcher, bin.resolve(launcher.getFileName()));
      }
    }
    Path lib = Files.createDirectory(directory.resolve("lib"));
    for (String name : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
      Path jar = Path.of(name);
      Path copy = Files.copy(jar, lib.resolve(jar.getFileName()));
      if (copy.getFileName().toString().startsWith("zinnia-protocol-")) {
        replaceVersion(copy);
        FileTrees.copyTree(jar.resolveSibling("native"), lib.resolve("native"));
      }
    }
    return describeInstallation(directory);
  }

  static InstalledRelease describeInstallation(Path directory) throws IOException {
    return new InstalledRelease(RELEASE, directory.toRealPath().toString());
  }

  /**
   * Signs the approval with every bank's admin key, and sends it without any check of the seats.
   */
  static void submitApproval(ReplicaLauncher launcher) throws IOException {
    TestKeys keys = new TestKeys(launcher.specification().keySeed());
    try (ClientRuntime runtime = new ClientRuntime(launcher.cluster().readGenesis())) {
      QueryClient client = new QueryClient(runtime, null);
      EpochHistory history = client.listEpochs();
      Proposal.Upgrade upgrade =
          new Proposal.Upgrade(history.getEpoch(), RELEASE.protocolVersion(), BankSet.EMPTY);
      ProposalDocument document = ProposalDocument.of(upgrade, history);
      for (int bank = 0; bank < history.getBankCount(); bank++) {
        document = document.addApproval(bank, keys.deriveKey(TestKeys.Role.ADMIN, bank));
      }
      client.submitUpgrade(upgrade.toApproval(document.listSignatures()));
    }
  }

  private static void replaceVersion(Path jar) throws IOException {
    try (FileSystem content = FileSystems.newFileSystem(jar)) {
      Files.writeString(
          content.getPath(Release.RESOURCE_NAME),
          "name=%s\nprotocol_version=%d\n".formatted(RELEASE.name(), RELEASE.protocolVersion()));
    }
  }
}

package org.zinnia.node.audit;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.history.audit.BundleExporter;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.AdminSignature;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.storage.Backup;
import org.zinnia.storage.FileChainStore;
import org.zinnia.transport.api.SocketHook;

/**
 * Writes the archives that {@link FormatFixtureTest} opens. The arguments are an empty work
 * directory and the new archive file. The archives hold no private key.
 */
final class FormatFixtureGenerator {
  static final int GATEWAY_ID = Ids.createGatewayId(0, 1);
  static final int LIMITED_GATEWAY_ID = Ids.createGatewayId(1, 1);
  static final long FUNDING_ACCOUNT_ID = Ids.createAccountId(1, 1);
  static final GatewayLimits LIMITS =
      new GatewayLimits(1, GatewayLimits.Role.FUNDING, 0, 1, 50, 70, 86_400);

  static final Retention RETENTION = new Retention(172_800_000, 1L << 31);

  /** Keeps the blocks of the other branch content-only. */
  private static final NodeHooks WITHOUT_BACKFILL =
      new NodeHooks(
          SocketHook.NONE,
          new MessageInterceptor() {
            @Override
            public Message interceptInbound(PublicKey peer, Message message) {
              return message instanceof SyncMessage.BlockResponse response
                      && response.blocks().stream()
                          .map(FullBlock::getHeader)
                          .anyMatch(header -> header.epoch() == 0 && header.resultCount() > 0)
                  ? null
                  : message;
            }
          },
          false);

  private FormatFixtureGenerator() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Path nodeDirectory = directory.resolve("node0");
    Path dataDirectory = nodeDirectory.resolve("data");
    Genesis genesis;
    try (TestCluster cluster = RecoveredCluster.startWithoutBackfill(directory, WITHOUT_BACKFILL)) {
      genesis = cluster.network.genesis();
      TestNetwork.waitUntil(
          "the summary", () -> cluster.getJson(0, "/v1/incidents/0").hasNonNull("summary"));
      commitControls(cluster);
      changeBanks(cluster);
      saveSnapshot(cluster, dataDirectory.resolve("snapshots"));
    }
    // Only a sealed segment has an index table.
    try (var store = FileChainStore.open(dataDirectory, genesis.computeChainId())) {
      store.sealSegment();
    }
    Backup.create(dataDirectory, null, nodeDirectory.resolve("backup"));
    try (var chain = StoredChain.open(dataDirectory, null, genesis);
        var bundle = Files.newOutputStream(nodeDirectory.resolve("incident.bundle"))) {
      new BundleExporter(chain, 0).writeBundle(bundle, _ -> {});
    }
    writeArchive(nodeDirectory, arguments[1], "genesis.json", "data", "signer");
    writeArchive(
        nodeDirectory, arguments[1].replace(".zip", "-exports.zip"), "backup", "incident.bundle");
  }

  private static void commitControls(TestCluster cluster) {
    var entries = new ArrayList<EntryContent>();
    for (int bank = 1; bank < 4; bank++) {
      int adminId = Ids.createAdminId(bank);
      entries.add(new EntryContent(adminId, 0, new Operation.ApproveSuspension(3, true, 1)));
      entries.add(
          new EntryContent(adminId, 1, new Operation.ApproveCreditLimit(FUNDING_ACCOUNT_ID, 9, 1)));
    }
    entries.add(
        new EntryContent(
            Ids.createAdminId(1), 2, new Operation.LimitGateway(LIMITED_GATEWAY_ID, LIMITS)));
    for (int bank = 1; bank < 4; bank++) {
      entries.add(
          new EntryContent(
              Ids.createAdminId(bank), 3, new Operation.ApproveRetention(RETENTION, 1)));
    }
    var transfer =
        new Operation.Transfer(FUNDING_ACCOUNT_ID, Ids.createAccountId(2, 0), 40, new UUID(0, 0));
    entries.add(
        TestNetwork.createPayment(
            LIMITED_GATEWAY_ID, 1, transfer.withDeadline(Instant.parse("2999-01-01T00:00:00Z"))));
    RecoveredCluster.commitEntries(cluster, 0, entries);
  }

  /** Adds bank 4, and resets the admin key of bank 1. */
  private static void changeBanks(TestCluster cluster) {
    EpochHistory history = cluster.getHost(0).getHead().history();
    List<TestNetwork.Bank> banks = cluster.network.banks();
    var newBank = TestNetwork.Bank.generate();
    PublicKey adminKey = newBank.adminKey().getPublicKey();
    var changes =
        new BankChanges(
            List.of(
                new Member("New", "NEWBUS00", adminKey, newBank.createMember(adminKey).replica())),
            List.of(
                BankChanges.KeyReset.create(
                    history, 1, newBank.gatewayKey().getPublicKey(), banks.get(1).replicaKey())));
    byte[] terms =
        new CommitteeChange(1, 0, List.of(), changes, List.of())
            .createSignedBytes(history.getChainId());
    var change =
        new CommitteeChange(
            1,
            0,
            List.of(),
            changes,
            IntStream.range(0, 3)
                .mapToObj(bank -> new AdminSignature(bank, banks.get(bank).adminKey().sign(terms)))
                .toList());
    cluster
        .getHost(0)
        .callReplica(
            replica -> {
              replica.submitCommitteeChange(change);
              return true;
            })
        .join();
    TestNetwork.waitUntil("epoch 2", () -> cluster.getHost(0).getStatus().epoch() == 2);
    RecoveredCluster.commitEntries(
        cluster,
        0,
        List.of(new EntryContent(Ids.createAdminId(2), 2, new Operation.ApproveDeadlines())));
    long height = cluster.getHost(0).getStatus().committedTip().height();
    TestNetwork.waitUntil(
        "a checkpoint", () -> cluster.getHost(0).getStatus().checkpointHeight() > height + 2);
  }

  /** A node saves the next checkpoint at once only if it has no snapshot. */
  private static void saveSnapshot(TestCluster cluster, Path snapshotDirectory) throws IOException {
    cluster.stopNode(0);
    for (File file : snapshotDirectory.toFile().listFiles()) {
      Files.delete(file.toPath());
    }
    cluster.startNode(0, Map.of(), WITHOUT_BACKFILL);
    cluster.waitUntilActive(0);
    TestNetwork.waitUntil(
        "a snapshot",
        () -> snapshotDirectory.toFile().list((_, name) -> name.endsWith(".snapshot")).length > 0);
  }

  private static void writeArchive(Path directory, String archiveFile, String... names)
      throws IOException {
    try (var archive =
        new ZipOutputStream(
            Files.newOutputStream(Path.of(archiveFile), StandardOpenOption.CREATE_NEW))) {
      for (String name : names) {
        try (var paths = Files.walk(directory.resolve(name))) {
          for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
            archive.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
            Files.copy(file, archive);
          }
        }
      }
    }
  }
}

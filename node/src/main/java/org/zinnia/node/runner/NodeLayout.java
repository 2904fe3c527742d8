package org.zinnia.node.runner;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.protocol.document.RecordFile;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.storage.archive.Archive;

/** Creates a node's files. Nothing else creates state, so a missing volume is never a new node. */
public final class NodeLayout {
  public static final String CONFIG_FILE_NAME = "node.toml";

  private NodeLayout() {}

  /**
   * Writes the keys and a copy of the genesis into {@code directory}, then initializes it.
   *
   * @param replicaKey a key that has never signed, or null for an observer
   * @param options keys of node.toml, such as {@code "worker_threads"}
   * @return the configuration file, for {@link NodeConfig#read}
   */
  public static Path initialize(
      Path directory,
      Path genesisFile,
      SoftwareSigningKey transportKey,
      @Nullable SoftwareSigningKey replicaKey,
      Map<String, ?> options)
      throws IOException {
    Files.createDirectories(directory);
    KeyFiles.write(directory.resolve("transport.key"), transportKey);
    Map<String, Object> allOptions = new TreeMap<>(options);
    if (replicaKey == null) {
      allOptions.put("replica_key_files", List.of());
    } else {
      KeyFiles.write(directory.resolve("replica.key"), replicaKey);
    }
    return initialize(directory, genesisFile, allOptions);
  }

  /**
   * Creates node.toml, a copy of the genesis, the data directory, and the signer state of a key
   * that has never signed. The key files that {@code options} name must exist. Unless they are
   * given, the listen addresses are those that the genesis or the member file advertises. After a
   * failure, the call can be repeated.
   *
   * @return the configuration file, for {@link NodeConfig#read}
   */
  public static Path initialize(Path directory, Path genesisFile, Map<String, ?> options)
      throws IOException {
    Path configFile = directory.resolve(CONFIG_FILE_NAME);
    Map<String, Object> table = new TreeMap<>(options);
    NodeConfig config =
        NodeConfig.parseTable(NodeConfig.TOML.valueToTree(table), directory.toAbsolutePath());
    Genesis genesis = Documents.readGenesis(genesisFile);
    EpochHistory anchor = Documents.readAnchor(genesisFile);
    EpochHistory history = anchor.loadAllRecords();
    ReplicaIdentity identity = findIdentity(config, history);
    if (hasGenesisSeat(genesis, identity)) {
      table.remove("member_file");
    }
    table.putIfAbsent("peer_listen_address", identity.peerAddress());
    table.putIfAbsent("gateway_listen_address", identity.gatewayAddress());
    table.putIfAbsent("operator_listen_address", config.operatorListenAddress());
    for (Path path : List.of(configFile, config.dataDirectory(), config.signerDirectory())) {
      if (Files.isRegularFile(path) || hasEntries(path)) {
        throw new FileAlreadyExistsException(path.toString());
      }
    }
    Files.createDirectories(directory);
    if (!Files.exists(config.genesisFile())
        || Files.mismatch(genesisFile, config.genesisFile()) >= 0) {
      DurableFiles.createFile(config.genesisFile(), Files.readAllBytes(genesisFile));
    }
    if (anchor.getFirstEpoch() > 0) {
      RecordFile.ofAnchor(config.genesisFile()).writeRecords(history);
    }
    // Exclusive, so that of two concurrent calls only one creates state or deletes it again.
    DurableFiles.createFile(configFile, NodeConfig.TOML.writeValueAsBytes(table));
    try {
      NodeStorage.create(config, genesis.computeChainId());
    } catch (IOException | RuntimeException exception) {
      deleteEntries(config.signerDirectory());
      deleteEntries(config.dataDirectory());
      Files.delete(configFile);
      throw exception;
    }
    return configFile;
  }

  /** Keeps {@code directory} itself, which can be a mount point. */
  private static void deleteEntries(Path directory) throws IOException {
    for (Path entry : listEntries(directory)) {
      MoreFiles.deleteRecursively(entry, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /**
   * Prepares a node that has lost its data or signer state, or whose disk is old. Deletes nothing.
   *
   * @param keepsSignerState false to discard the signer state, so that the replica signs only after
   *     it has adopted a lock from its peers
   * @return the directory that holds the discarded signer state, or null if none was discarded
   */
  public static @Nullable Path prepareRejoin(NodeConfig config, boolean keepsSignerState)
      throws IOException {
    return NodeStorage.prepareRejoin(
        config, Documents.readGenesis(config.genesisFile()).computeChainId(), keepsSignerState);
  }

  /**
   * A node keeps every epoch record. Those that {@code anchor} omits are in the signer directory or
   * in its records file.
   */
  public static EpochHistory completeAnchor(NodeConfig config, EpochHistory anchor)
      throws IOException {
    return anchor.getFirstEpoch() == 0
        ? anchor
        : readTrustedHistory(config, anchor).getPrefix(anchor.getEpoch()).loadAllRecords();
  }

  /** Returns {@code anchor} with the signer directory's epochs, which restored data can lack. */
  public static EpochHistory readTrustedHistory(NodeConfig config, EpochHistory anchor)
      throws IOException {
    return NodeStorage.loadTrustState(config, anchor).getHistory();
  }

  /** Refuses a genesis of another chain than the node's directories. It takes no lock. */
  public static void requireOwnChain(NodeConfig config) throws IOException {
    EpochHistory anchor = Documents.readAnchor(config.genesisFile());
    NodeStorage.requireOwnChain(config, anchor);
  }

  public static boolean hasEntries(Path directory) throws IOException {
    return !listEntries(directory).isEmpty();
  }

  private static List<Path> listEntries(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .filter(
              entry -> !entry.endsWith("lost+found") && !entry.endsWith(Archive.MARKER_FILE_NAME))
          .toList();
    }
  }

  /**
   * The peers admit a machine that is not in the genesis only by a bank's member file for their
   * chain. A known BIC suffices here, because the admin key can be newer than {@code anchor}.
   */
  private static Member readMember(Path file, EpochHistory anchor) throws IOException {
    Genesis genesis = anchor.getGenesis();
    MemberDocument document = Documents.read(file, MemberDocument.class);
    Member member = document.member();
    if (hasGenesisSeat(genesis, member.replica())) {
      document.requireInGenesis(genesis);
    } else {
      document.requireChain(genesis.computeChainId());
    }
    InvalidDataException.require(
        anchor.getCommittee().getAdminKeys().contains(member.adminKey())
            || genesis.members().stream().anyMatch(bank -> bank.bic().equals(member.bic())),
        "%s is of %s, which is not a bank of this chain; a bank that joined later needs a current trust anchor as --genesis",
        file,
        member.bic());
    return member;
  }

  private static boolean hasGenesisSeat(Genesis genesis, ReplicaIdentity identity) {
    return genesis.members().stream()
        .map(Member::replica)
        .anyMatch(
            seat ->
                seat.replicaKey().equals(identity.replicaKey())
                    && seat.transportKey().equals(identity.transportKey()));
  }

  private static ReplicaIdentity findIdentity(NodeConfig config, EpochHistory anchor)
      throws IOException {
    PublicKey transportKey = KeyFiles.read(config.transportKeyFile()).getPublicKey();
    List<Member> members =
        config.memberFile() == null
            ? anchor.getGenesis().members()
            : List.of(readMember(config.memberFile(), anchor));
    Path source = Objects.requireNonNullElse(config.memberFile(), Path.of("the genesis"));
    ReplicaIdentity identity =
        members.stream()
            .map(Member::replica)
            .filter(replica -> replica.transportKey().equals(transportKey))
            .findFirst()
            .orElseThrow(
                () ->
                    new InvalidDataException(
                        "transport key %s is not in %s".formatted(transportKey, source)));
    for (Path keyFile : config.replicaKeyFiles()) {
      InvalidDataException.require(
          KeyFiles.read(keyFile).getPublicKey().equals(identity.replicaKey()),
          "%s is not the replica key %s that %s lists with this transport key",
          keyFile,
          identity.replicaKey(),
          source);
    }
    return identity;
  }
}

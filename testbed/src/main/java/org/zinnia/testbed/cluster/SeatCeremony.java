package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.protocol.document.MemberDocument;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.Machines;
import tools.jackson.core.type.TypeReference;
import tools.jackson.dataformat.toml.TomlMapper;

/**
 * Gives banks new machines through the {@code zinnia} commands, as docs/consortium.md describes.
 */
final class SeatCeremony {
  private static final String TIMEOUT_SECONDS = "100";
  private static final int ATTEMPT_COUNT = 3;

  private final ClusterDirectory cluster;
  private final ClusterSpecification specification;
  private final ClusterShape shape;
  private final TestKeys keys;
  private final BankSet banks;
  private final Machines machines;

  /** {@code machines} already has the new machines of {@code banks}. */
  SeatCeremony(ReplicaLauncher launcher, BankSet banks, Machines machines) {
    this.machines = machines;
    cluster = launcher.cluster();
    specification = launcher.specification();
    shape = specification.shape();
    keys = new TestKeys(specification.keySeed());
    this.banks = banks;
  }

  /** Creates a node for each bank, with new keys and ports and the options of its first node. */
  void createStandbys() throws IOException {
    Genesis genesis = cluster.readGenesis();
    ClusterSpecification addresses =
        specification.findStandbyPorts(
            Arrays.stream(machines.started().toArray()).max().orElseThrow());
    for (int bank : banks.toArray()) {
      int standby = machines.getCurrent(bank);
      SoftwareSigningKey replicaKey = keys.deriveKey(TestKeys.Role.REPLICA, standby);
      SoftwareSigningKey transportKey = keys.deriveKey(TestKeys.Role.TRANSPORT, standby);
      Map<String, Object> options =
          new TomlMapper().readValue(cluster.getConfigFile(bank), new TypeReference<>() {});
      options.put("member_file", getFile(bank, "member.json").toString());
      options.putAll(addresses.createListenOptions(standby));
      ReplicaIdentity identity =
          new ReplicaIdentity(
              replicaKey.getPublicKey(),
              transportKey.getPublicKey(),
              addresses.getAddress(standby, ClusterSpecification.Endpoint.PEER),
              addresses.getAddress(standby, ClusterSpecification.Endpoint.GATEWAY));
      Member member = genesis.members().get(bank);
      Path directory = Files.createDirectories(cluster.getReplicaDirectory(standby));
      Documents.create(
          getFile(bank, "member.json"),
          MemberDocument.sign(
              new Member(member.name(), member.bic(), member.adminKey(), identity),
              genesis.computeChainId(),
              keys.deriveKey(TestKeys.Role.ADMIN, bank)));
      NodeLayout.initialize(directory, cluster.getGenesisFile(), transportKey, replicaKey, options);
    }
  }

  /** The standbys must be running. Returns once the epoch with their seats has begun. */
  void submitChange(BankSet waiverSeats) throws IOException {
    Path proposalFile = getFile(banks.toArray()[0], "proposal.json");
    List<Object> creation =
        new ArrayList<>(
            List.of("proposal", "create", "committee-change", "--output", proposalFile));
    for (int bank : banks.toArray()) {
      runCommand(
          List.of(
              "member",
              "ready",
              getFile(bank, "member.json"),
              "--fresh",
              "--config",
              cluster.getConfigFile(machines.getCurrent(bank)),
              "--output",
              getFile(bank, "seat.json"),
              "--timeout",
              TIMEOUT_SECONDS));
      creation.add(getFile(bank, "seat.json"));
    }
    runCommand(creation);
    signProposal(proposalFile);
    if (!waiverSeats.isEmpty()) {
      runCommand(
          List.of("proposal", "submit", proposalFile, "--force", "--timeout", 1),
          ExitCodes.UNAVAILABLE);
      Path waiverFile = proposalFile.resolveSibling("waiver.json");
      String seats =
          Arrays.stream(waiverSeats.toArray())
              .mapToObj(Integer::toString)
              .collect(Collectors.joining(","));
      runCommand(List.of("proposal", "create", "waiver", "--seats", seats, "--output", waiverFile));
      signProposal(waiverFile);
      runCommand(List.of("proposal", "submit", waiverFile, "--timeout", TIMEOUT_SECONDS));
    }
    runCommand(List.of("proposal", "submit", proposalFile, "--timeout", TIMEOUT_SECONDS));
  }

  private void signProposal(Path proposalFile) throws IOException {
    for (int bank : shape.getAllBanks().toArray()) {
      Path keyFile = cluster.getReplicaRoot().resolve("admin-" + bank + ".key");
      if (!Files.exists(keyFile)) {
        KeyFiles.write(keyFile, keys.deriveKey(TestKeys.Role.ADMIN, bank));
      }
      runCommand(List.of("proposal", "sign", proposalFile, "--admin-key", keyFile));
    }
  }

  private Path getFile(int bank, String name) {
    return cluster.getReplicaDirectory(machines.getCurrent(bank)).resolve(name);
  }

  private void runCommand(List<Object> arguments) throws IOException {
    runCommand(arguments, ExitCodes.SUCCESS);
  }

  /** Repeats the command after exit code 3, as an operator would, and logs it with its output. */
  private void runCommand(List<Object> arguments, int expectedExitCode) throws IOException {
    String[] words =
        Stream.concat(arguments.stream(), Stream.of("--genesis", cluster.getGenesisFile()))
            .map(Object::toString)
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    String header = Instant.now() + " zinnia " + String.join(" ", words) + "\n";
    int exitCode = ExitCodes.UNAVAILABLE;
    for (int attempt = 0; attempt < ATTEMPT_COUNT && exitCode == ExitCodes.UNAVAILABLE; attempt++) {
      exitCode =
          CommandRunner.createCommandLine(new ZinniaCommand())
              .setOut(new PrintWriter(output))
              .setErr(new PrintWriter(output))
              .execute(words);
    }
    Files.writeString(
        cluster.getLogDirectory().resolve("ceremony.log"),
        header + output,
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    if (exitCode != expectedExitCode) {
      throw new IOException(
          "the ceremony for banks " + banks + " failed: " + output.toString().strip());
    }
  }
}

package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;
import static org.zinnia.cli.TestConsortium.waitUntil;

import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.io.PortRanges;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.upgrade.InstalledRelease;
import org.zinnia.node.upgrade.UpgradeFiles;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.release.Release;
import org.zinnia.storage.signer.FileSignerStore;
import tools.jackson.databind.JsonNode;

/**
 * Upgrades a committee of one seat and its observer, which run as processes of bin/zinnia. The next
 * release has the same classes, and another release.properties before them.
 */
@EnabledOnOs(OS.LINUX)
@Timeout(600)
class StagedUpgradeTest {
  private static final int NEXT_VERSION = Release.CURRENT.protocolVersion() + 1;
  private static final String CONFIG = " --config @seat/node.toml";

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();
  private TestConsortium banks;
  private String agentOptions = "";

  @BeforeEach
  void createChain() throws IOException {
    banks = new TestConsortium(directory);
    Files.createDirectory(directory.resolve("bank0"));
    banks.generateKey("bank0/admin.key");
    banks.createMachine(0, "seat", "admin.key");
    Files.writeString(
        directory.resolve("accounts.csv"),
        "bic,index,count,currency,balance_minor_units\nBANKDEF0,0,2,EUR,1000\n");
    Files.writeString(
        directory.resolve("gateways.csv"),
        "bic,index,public_key\nBANKDEF0,1," + banks.generateKey("gateway.key") + "\n");
    banks.runJson(
        0,
        "genesis create @seat/member.json --name test --accounts @accounts.csv --gateways @gateways.csv --output @draft.json");
    banks.runJson(
        0,
        "genesis sign @draft.json --member @seat/member.json --admin-key @bank0/admin.key --output @genesis.json");
    banks.createMachine(0, "observer", "admin.key");
    for (String machine : List.of("seat", "observer")) {
      banks.initializeNode(machine, "");
      Files.writeString(
          directory.resolve(machine + "/node.toml"),
          "\nminimum_free_bytes = 0\nreserve_bytes = 0\nworker_threads = 0\n",
          StandardOpenOption.APPEND);
    }
    installRelease("old", Release.CURRENT.protocolVersion());
    installRelease("next", NEXT_VERSION);
  }

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void handsOverToTheStagedReleaseAndSurvivesAKillOfTheFirstProcess() throws Exception {
    Process first = startNode("old", "seat");
    waitForField("seat", "/writable", "true");
    JsonNode payment = pay("before");
    banks.assertError(
        3, "proposal create upgrade --output @up.json" + GENESIS, "no common protocol version");

    writeLauncher("broken", "printf 'WARNING: Using incubator modules\\nno heap\\n' >&2; exit 7");
    assertThat(CommandRun.execute(directory, "node stage @broken" + CONFIG).errorOutput())
        .contains("no heap")
        .doesNotContain("incubator");
    banks.assertError(
        1, "node stage @broken" + CONFIG, "cannot start: its process exited with code 7");
    assertThat(startNode("next", "seat").waitFor()).isEqualTo(2);
    assertThat(directory.resolve("seat.log"))
        .content()
        .contains("which the node has no approval for");

    banks.runJson(0, "node stage @next" + CONFIG);
    assertThat(
            banks
                .runJson(0, "status --all" + GENESIS)
                .at("/members/0/staged_release/name")
                .asString())
        .isEqualTo("next");
    banks.runJson(0, "proposal create upgrade --output @up.json" + GENESIS);
    banks.signProposal("up.json", 0);
    Path stagedFile = directory.resolve("seat/signer/upgrade/staged.json");
    byte[] staged = Files.readAllBytes(stagedFile);
    banks.runJson(0, "node unstage" + CONFIG);
    waitForField("seat", "/staged_release/name", "");
    waitUntil(() -> first.children().findAny().isEmpty());
    banks.assertError(
        3, "proposal submit @up.json" + GENESIS, "banks [0] do not answer or have not staged");
    DurableFiles.replaceFile(stagedFile, staged);
    waitForField("seat", "/staged_release/name", "next");

    banks.runJson(0, "proposal submit @up.json --timeout 120" + GENESIS);
    waitForField("seat", "/running_release/name", "next");
    assertThat(pay("before").get("height")).isNotNull().isEqualTo(payment.get("height"));
    pay("after");
    assertThat(first.isAlive()).isTrue();

    // The observer has missed the upgrade, and learns of it from a refused connection.
    Process observer = startNode("old", "observer");
    waitUntil(
        () ->
            readField("observer", "/reason").contains("approved protocol version " + NEXT_VERSION));

    // Without its own record of the approval, the new release asks the seats.
    observer.destroyForcibly().waitFor();
    Files.deleteIfExists(directory.resolve("observer/signer/upgrade/approved.json"));
    startNode("next", "observer");
    waitForField("observer", "/running_release/name", "next");

    first.destroyForcibly().waitFor();
    waitUntil(() -> isUnlocked("seat"));
    Process second = startNode("old", "seat");
    waitForField("seat", "/running_release/name", "next");
    pay("after-restart");
    ProcessHandle child = second.children().findFirst().orElseThrow();
    second.destroy();
    assertThat(second.waitFor()).isEqualTo(143);
    assertThat(child.isAlive()).isFalse();
  }

  @Test
  void stagesBesideAJmxPortAndSwitchesWithTheConfigurationOfThatMoment() throws Exception {
    agentOptions =
        Stream.of(
                "port=" + PortRanges.reservePorts(1),
                "host=127.0.0.1",
                "authenticate=false",
                "ssl=false")
            .map(option -> "-Dcom.sun.management.jmxremote." + option)
            .collect(Collectors.joining(" "));
    startNode("old", "seat");
    waitForField("seat", "/writable", "true");
    banks.runJson(0, "node stage @next" + CONFIG);
    Path configFile = directory.resolve("seat/node.toml");
    Path keyFile = NodeConfig.read(configFile).replicaKeyFiles().getFirst();

    Files.move(keyFile, keyFile.resolveSibling("moved.key"));
    waitForField("seat", "/staged_release/name", "");
    assertThat(directory.resolve("seat.log")).content().contains("no such file or directory");
    Files.move(keyFile.resolveSibling("moved.key"), keyFile);
    waitForField("seat", "/staged_release/name", "next");

    Files.copy(keyFile, keyFile.resolveSibling("moved.key"));
    DurableFiles.replaceFile(
        configFile,
        Files.readString(configFile)
            .replace(keyFile.getFileName().toString(), "moved.key")
            .getBytes(StandardCharsets.UTF_8));
    Files.delete(keyFile);
    banks.runJson(0, "proposal create upgrade --output @up.json" + GENESIS);
    banks.signProposal("up.json", 0);
    banks.runJson(0, "proposal submit @up.json --timeout 120" + GENESIS);

    waitForField("seat", "/running_release/name", "next");
    pay("after");
  }

  @Test
  void hasNoStagedReleaseWhileTheGenesisIsOfAnotherChain() throws Exception {
    startNode("old", "seat");
    waitForField("seat", "/writable", "true");
    banks.runJson(0, "node stage @next" + CONFIG);
    banks.runJson(
        0,
        "genesis create @seat/member.json --name other --accounts @accounts.csv --gateways @gateways.csv --output @other-draft.json");
    banks.runJson(
        0,
        "genesis sign @other-draft.json --member @seat/member.json --admin-key @bank0/admin.key --output @other.json");

    DurableFiles.replaceFile(
        NodeConfig.read(directory.resolve("seat/node.toml")).genesisFile(),
        Files.readAllBytes(directory.resolve("other.json")));

    waitForField("seat", "/staged_release/name", "");
    waitUntil(
        () ->
            Assertions.assertDoesNotThrow(() -> Files.readString(directory.resolve("seat.log")))
                .contains("is of another chain"));
  }

  @Test
  void refusesToStartItselfInTheDirectoryOfALaterRelease() throws Exception {
    Path activeFile = directory.resolve("seat/signer/upgrade/active.json");
    Files.createDirectories(activeFile.getParent());
    var replaced =
        new InstalledRelease(
            new Release("next", NEXT_VERSION), directory.resolve("old").toString());
    Files.writeString(activeFile, RecordMapper.toJson(replaced).toString());

    Process node = startNode("old", "seat");
    waitUntil(
        () ->
            !node.isAlive()
                || node.descendants()
                    .anyMatch(child -> child.info().command().orElse("").endsWith("/java")));

    assertThat(node.isAlive()).isFalse();
    assertThat(node.exitValue()).isEqualTo(2);
    assertThat(directory.resolve("seat.log"))
        .content()
        .contains("which is no longer in", "active.json is damaged");
  }

  @Test
  void replacesADamagedRecordOfTheActiveRelease() throws Exception {
    Path activeFile = directory.resolve("observer/signer/upgrade/active.json");
    Files.createDirectories(activeFile.getParent());
    Files.write(activeFile, new byte[100]);
    startNode("old", "seat");
    waitForField("seat", "/writable", "true");

    assertThat(startNode("next", "observer").waitFor()).isEqualTo(2);
    assertThat(directory.resolve("observer.log")).content().contains("active.json is damaged");
    startNode("old", "observer");

    waitForField("observer", "/running_release/name", "old");
    UpgradeFiles files = new UpgradeFiles(NodeConfig.read(directory.resolve("observer/node.toml")));
    waitUntil(() -> Assertions.assertDoesNotThrow(files::readActive) != null);
  }

  @Test
  void returnsToTheSeatsReleaseIfANewNodeWasStartedWithTheNextOne() throws Exception {
    startNode("old", "seat");
    waitForField("seat", "/writable", "true");
    Process early = startNode("next", "observer");
    waitUntil(
        () ->
            !early.isAlive()
                || Files.exists(directory.resolve("observer/signer/upgrade/active.json")));
    early.destroyForcibly().waitFor();

    startNode("old", "observer");
    waitUntil(
        () -> List.of("old", "next").contains(readField("observer", "/running_release/name")));

    assertThat(readField("observer", "/running_release/name"))
        .as("the release after the link is moved back")
        .isEqualTo("old");
  }

  private JsonNode pay(String key) {
    return banks.runJson(
        0,
        "transfer submit --from 0:0 --to 0:1 --amount 1 --timeout 120 --gateway 0:1 --key @gateway.key --idempotency-key "
            + key
            + GENESIS);
  }

  private boolean isUnlocked(String machine) {
    try {
      FileSignerStore.open(directory.resolve(machine + "/signer")).close();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private void waitForField(String machine, String pointer, String expected) {
    waitUntil(() -> readField(machine, pointer).equals(expected));
  }

  private String readField(String machine, String pointer) {
    var run = CommandRun.execute(directory, "status --json --config @" + machine + "/node.toml");
    return run.exitCode() == 0 ? run.parseOutput().at(pointer).asString("") : "unreachable";
  }

  private void installRelease(String name, int protocolVersion) throws IOException {
    Path home = Files.createDirectories(directory.resolve(name + "/real"));
    FileTrees.copyTree(Path.of("../bin"), home.resolve("bin"));
    Path resource = home.resolve("classes").resolve(Release.RESOURCE_NAME);
    Files.createDirectories(resource.getParent());
    Files.writeString(resource, "name=%s\nprotocol_version=%d\n".formatted(name, protocolVersion));
    writeLauncher(
        name,
        """
        export JAVA_HOME='%s' ZINNIA_CLASSPATH='%s'
        export ZINNIA_JAVA_OPTS="$AGENT_OPTIONS"' -Xmx256m -XX:TieredStopAtLevel=1 -Dzinnia.home=%s -Djava.io.tmpdir=%s'
        exec bash '%s' "$@"
        """
            .formatted(
                System.getProperty("java.home"),
                home.resolve("classes")
                    + File.pathSeparator
                    + System.getProperty("java.class.path"),
                home.getParent(),
                directory,
                home.resolve("bin/zinnia")));
  }

  private void writeLauncher(String name, String script) throws IOException {
    Path launcher = Files.createDirectories(directory.resolve(name + "/bin")).resolve("zinnia");
    Files.writeString(launcher, "#!/bin/sh\n" + script);
    assertThat(launcher.toFile().setExecutable(true)).isTrue();
  }

  private Process startNode(String release, String machine) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(
                directory.resolve(release + "/bin/zinnia").toString(),
                "node",
                "start",
                "--config",
                directory.resolve(machine + "/node.toml").toString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(machine + ".log").toFile()));
    builder.environment().put("AGENT_OPTIONS", agentOptions);
    processes.add(builder.start());
    return processes.getLast();
  }
}

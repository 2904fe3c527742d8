package org.zinnia.promises.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Stream;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.layout.ClusterDirectory;

/** Ends {@code epoch} by the proposal {@code committee-change --keep-seats}. */
record EpochChange(ClusterDirectory cluster, int epoch) {
  private static final Set<Integer> SUCCESS = Set.of(ExitCodes.SUCCESS);

  void signChange(BankSet signers) throws IOException {
    Path file = getFile();
    runProposalCommand(SUCCESS, "create", "committee-change", "--keep-seats", "--output", file);
    for (int bank : signers.toArray()) {
      Path keyFile = cluster.getKeyDirectory().resolve("admin-" + bank + ".key");
      runProposalCommand(SUCCESS, "sign", file, "--admin-key", keyFile);
    }
  }

  /** Does not wait for the next epoch, which can need a seat that is cut off. */
  void submitChange() throws IOException {
    runProposalCommand(
        Set.of(ExitCodes.SUCCESS, ExitCodes.UNAVAILABLE),
        "submit",
        getFile(),
        "--force",
        "--timeout",
        1);
  }

  /** Repeats the submission, and returns once the next epoch has begun. */
  void awaitChange() throws IOException {
    runProposalCommand(
        SUCCESS, "submit", getFile(), "--force", "--timeout", Waits.TIMEOUT.toSeconds());
  }

  private Path getFile() {
    return cluster.directory().resolve("committee-change-" + epoch + ".json");
  }

  private void runProposalCommand(Set<Integer> expectedExitCodes, Object... arguments)
      throws IOException {
    String[] words =
        Stream.of(
                Stream.of("proposal"),
                Stream.of(arguments),
                Stream.of("--genesis=" + cluster.getGenesisFile()))
            .flatMap(part -> part.map(Object::toString))
            .toArray(String[]::new);
    StringWriter output = new StringWriter();
    int exitCode =
        CommandRunner.createCommandLine(new ZinniaCommand())
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(output))
            .execute(words);
    if (!expectedExitCodes.contains(exitCode)) {
      throw new IOException(
          "'%s' has exited with %d: %s".formatted(String.join(" ", words), exitCode, output));
    }
  }
}

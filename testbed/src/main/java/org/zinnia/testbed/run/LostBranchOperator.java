package org.zinnia.testbed.run;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.zinnia.cli.ZinniaCommand;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.cluster.ReplicaGroup;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.scenario.Event;

/**
 * Reads what the runbook has the banks do if no replica holds a reported branch. That is the one
 * recovery which cannot end by itself although enough replicas run.
 *
 * @param wipedBanks only reports of these banks may cite blocks that nobody holds
 */
record LostBranchOperator(ClusterDirectory cluster, ReplicaGroup replicas, BankSet wipedBanks) {
  private static final Pattern ADVICE =
      Pattern.compile(
          "The reports of banks \\[(?<unusable>[0-9, ]+)] cite blocks.*stop the replicas of"
              + "( any (?<count>[0-9]+) of)? banks \\[(?<fresh>[0-9, ]+)][a-z, ]* and propose fresh seats for them"
              + "(, and propose a waiver for seats \\[(?<waiver>[0-9, ]+)])?");

  /** Returns the steps that an intact replica's status asks for, which may be none. */
  List<Event> readAdvisedEvents() throws IOException {
    BankSet intact = replicas.getRunningHonestReplicas().subtract(wipedBanks);
    if (wipedBanks.isEmpty()
        || intact.isEmpty()
        || !replicas.readStatuses(intact).stream()
            .allMatch(status -> status.state() == ReplicaState.CONFLICT)) {
      return List.of();
    }
    StringWriter output = new StringWriter();
    CommandRunner.createCommandLine(new ZinniaCommand())
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(Writer.nullWriter()))
        .execute(
            "status", "--json", "--config", cluster.getConfigFile(intact.toArray()[0]).toString());
    Matcher advice = ADVICE.matcher(output.toString());
    if (!advice.find() || !wipedBanks.containsAll(parseBanks(advice.group("unusable")))) {
      return List.of();
    }
    BankSet choices = parseBanks(advice.group("fresh"));
    String count = advice.group("count");
    BankSet freshSeats =
        BankSet.of(
            IntStream.concat(
                    Arrays.stream(choices.intersect(wipedBanks).toArray()),
                    Arrays.stream(choices.subtract(wipedBanks).toArray()))
                .limit(count == null ? choices.size() : Integer.parseInt(count))
                .toArray());
    String waiver = advice.group("waiver");
    return List.of(
        new Event.ProcessFault(Event.ProcessAction.KILL, freshSeats, false),
        new Event.ChangeSeats(
            Event.SeatAction.REPLACE,
            freshSeats,
            waiver == null ? BankSet.EMPTY : parseBanks(waiver).union(freshSeats)));
  }

  private static BankSet parseBanks(String list) {
    return BankSet.of(Arrays.stream(list.split(", ", -1)).mapToInt(Integer::parseInt).toArray());
  }
}

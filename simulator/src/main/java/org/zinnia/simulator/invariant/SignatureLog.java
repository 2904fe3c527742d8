package org.zinnia.simulator.invariant;

import java.util.Comparator;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.evidence.Offense;

/**
 * The statements that one honest replica has released in one epoch and instance. For each view it
 * keeps the extreme ones, which are evidence together with a new statement if any of that view is.
 */
final class SignatureLog {
  /** A report counts as a vote in a view above all others. */
  private static final long REPORT_VIEW = Long.MAX_VALUE;

  private final NavigableMap<Long, Statement> highestBlockVotes = new TreeMap<>();
  private final NavigableMap<Long, Statement> highestCommits = new TreeMap<>();
  private final NavigableMap<Long, Statement> lowestJustified = new TreeMap<>();
  private final Set<Statement> statements = new HashSet<>();

  /**
   * Adds a block vote or a report, and returns an earlier statement that it contradicts, or null.
   */
  @Nullable Statement addStatement(Statement statement, BlockRegistry blocks) {
    if (!statements.add(statement)) {
      return null;
    }
    long view = statement.kind() == StatementKind.REPORT ? REPORT_VIEW : statement.getView();
    Statement contradiction = findContradiction(statement, view, blocks);
    lowestJustified.merge(
        view, statement, BinaryOperator.minBy(Comparator.comparing(Statement::justifyRank)));
    BinaryOperator<Statement> selectHigher =
        BinaryOperator.maxBy(Comparator.comparing(Statement::rank));
    if (statement.kind().isBlockVote()) {
      highestBlockVotes.merge(view, statement, selectHigher);
    }
    if (statement.kind() == StatementKind.COMMIT) {
      highestCommits.merge(view, statement, selectHigher);
    }
    return contradiction;
  }

  private @Nullable Statement findContradiction(
      Statement statement, long view, BlockRegistry blocks) {
    Statement sameView = highestBlockVotes.get(view);
    if (sameView != null && blocks.isConflicting(sameView.getBlockId(), statement.getBlockId())) {
      return sameView;
    }
    Map.Entry<Long, Statement> lock = highestCommits.lowerEntry(view);
    if (lock != null && Offense.find(lock.getValue(), statement) != null) {
      return lock.getValue();
    }
    for (Statement later : lowestJustified.tailMap(view, false).values()) {
      if (Offense.find(statement, later) != null) {
        return later;
      }
    }
    return null;
  }
}

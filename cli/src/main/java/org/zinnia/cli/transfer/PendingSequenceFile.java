package org.zinnia.cli.transfer;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.Submission;
import org.zinnia.protocol.file.DurableFiles;

/**
 * The sequence numbers that a command has found pending in a journal. A user who cancels any other
 * number can have it from another journal, where it belongs to another order.
 *
 * <p>Each line has a range's first number and its exclusive end.
 */
final class PendingSequenceFile {
  private static final Pattern LINE_PATTERN = Pattern.compile("([0-9]+) ([0-9]+)");

  private PendingSequenceFile() {}

  /** Adds the numbers of {@code submissions} to {@code file}, and returns all that it has. */
  static RangeSet<Long> addSequences(Path file, List<Submission> submissions) throws IOException {
    RangeSet<Long> stored = TreeRangeSet.create();
    if (Files.exists(file)) {
      for (String line : Files.readAllLines(file, StandardCharsets.ISO_8859_1)) {
        stored.add(parseRange(file, line));
      }
    }
    RangeSet<Long> sequences = TreeRangeSet.create(stored);
    submissions.stream()
        .mapToLong(Submission::getSequence)
        .filter(sequence -> sequence != Submission.NO_SEQUENCE)
        .forEach(sequence -> sequences.add(Range.closedOpen(sequence, sequence + 1)));
    if (!sequences.equals(stored)) {
      DurableFiles.replaceTextFile(
          file,
          writer -> {
            for (Range<Long> range : sequences.asRanges()) {
              writer.write(range.lowerEndpoint() + " " + range.upperEndpoint() + "\n");
            }
          });
    }
    return sequences;
  }

  private static Range<Long> parseRange(Path file, String line) {
    Matcher matcher = LINE_PATTERN.matcher(line);
    try {
      if (matcher.matches()) {
        return Range.closedOpen(Long.valueOf(matcher.group(1)), Long.valueOf(matcher.group(2)));
      }
    } catch (IllegalArgumentException _) {
      // An overflow or a descending range gets the same error as a syntax error.
    }
    throw new CommandException(
        ExitCodes.UNAVAILABLE,
        file + " has a line that is not two ascending sequence numbers; remove that line");
  }
}

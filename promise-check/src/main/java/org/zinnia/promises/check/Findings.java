package org.zinnia.promises.check;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Line;

/** The result of checking one record. */
public final class Findings {
  private final Map<Promise, Integer> caseCounts = new EnumMap<>(Promise.class);
  private final Map<Promise, List<String>> violations = new EnumMap<>(Promise.class);

  private Findings() {}

  public static Findings checkRecord(List<Line> lines) {
    Findings findings = new Findings();
    RecordIndex index = new RecordIndex(lines);
    new ReplicaChecks(index, findings).checkAll();
    // Without the histories at the end, the other checks have nothing to compare with.
    if (index.end != null) {
      new LedgerChecks(index, findings).checkAll();
      new ResultChecks(index, findings).checkAll();
      new ForkChecks(index, findings).checkAll();
      new FeedChecks(index, findings).checkAll();
    }
    return findings;
  }

  public int getCaseCount(Promise promise) {
    return caseCounts.getOrDefault(promise, 0);
  }

  public Set<Promise> getViolatedPromises() {
    return violations.keySet();
  }

  public List<String> listViolations(Promise promise) {
    return violations.getOrDefault(promise, List.of());
  }

  /** Counts one case, and unless {@code holds}, a violation with {@code evidence}. */
  void checkCase(Promise promise, boolean holds, String violation, @Nullable Object... evidence) {
    caseCounts.merge(promise, 1, Integer::sum);
    if (!holds) {
      violations
          .computeIfAbsent(promise, _ -> new ArrayList<>())
          .add(
              violation
                  + ": "
                  + Arrays.stream(evidence).map(String::valueOf).collect(Collectors.joining("; ")));
    }
  }
}

package org.zinnia.client.submit;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Operation;

class SendQueueTest {
  @Test
  void agreesWithAListOnRandomOperations() {
    var random = new SplittableRandom(1);
    var queue = new SendQueue(SendQueue.Kind.ENTRIES);
    var groups = new SentGroups();
    long lastNumber = 0;
    List<TrackedSubmission> waiting = new ArrayList<>();
    Map<TrackedSubmission, Long> groupNumbers = new HashMap<>();
    for (long step = 0; step < 100_000; step++) {
      TrackedSubmission any =
          waiting.isEmpty() ? null : waiting.get(random.nextInt(waiting.size()));
      int action = any == null ? 0 : random.nextInt(7);
      if (action == 0) {
        var request =
            new SubmissionRequest(null, new EntryId(1, step), new Operation.Cancel(), null, true);
        waiting.add(new TrackedSubmission(step, 1, request));
        queue.addSubmission(waiting.getLast());
      } else if (action == 1) {
        queue.removeSubmission(any);
        waiting.remove(any);
        groupNumbers.remove(any);
      } else if (action == 2 && groupNumbers.remove(any) != null) {
        queue.markUnsent(any);
      } else if (action == 3) {
        long groupNumber = Math.max(0, lastNumber - random.nextInt(20));
        groups.requeueAfter(groupNumber);
        groupNumbers.values().removeIf(number -> number > groupNumber);
      } else {
        TrackedSubmission next = queue.findUnsent();
        assertThat(next)
            .isSameAs(
                waiting.stream()
                    .filter(other -> !groupNumbers.containsKey(other))
                    .findFirst()
                    .orElse(null));
        if (next != null) {
          var group = groups.startGroup(queue.kind, 1, step);
          queue.markInFlight(next, group);
          lastNumber = group.number;
          groupNumbers.put(next, lastNumber);
        }
      }
      assertThat(queue.getInFlightCount()).isEqualTo(groupNumbers.size());
      assertThat(groups.getInFlightCount()).isEqualTo(groupNumbers.size());
      assertThat(queue.getUnsentCount()).isEqualTo(waiting.size() - groupNumbers.size());
    }
    assertThat(queue.streamSubmissions()).containsExactlyElementsOf(waiting);
  }
}

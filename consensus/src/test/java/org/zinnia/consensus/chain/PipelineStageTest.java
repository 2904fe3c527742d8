package org.zinnia.consensus.chain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PipelineStageTest {
  private final List<Integer> processed = new ArrayList<>();

  @Test
  void processesEachItemOnceAndInOrderWhicheverThreadsTakePart() {
    var stage = new PipelineStage<Integer>(processed::add);
    List<Integer> items = IntStream.range(0, 10_000).boxed().toList();

    for (int item : items) {
      stage.addItem(item);
      if (item < 9_000) {
        ForkJoinPool.commonPool().execute(stage::tryProcessItems);
      }
    }
    stage.finishItems();

    assertThat(processed).isEqualTo(items);
  }

  @Test
  void throwsAnotherThreadsFailureAtTheEndAndSkipsTheLaterItems() {
    var stage = new PipelineStage<Integer>(item -> processed.add(1 / item));
    List.of(1, 0, 1).forEach(stage::addItem);

    stage.tryProcessItems();

    assertThatThrownBy(stage::finishItems).isInstanceOf(ArithmeticException.class);
    assertThat(processed).containsExactly(1);
  }

  @Test
  void throwsAnotherThreadsErrorAtTheEnd() {
    var stage =
        new PipelineStage<Integer>(
            item -> {
              throw new StackOverflowError();
            });
    stage.addItem(1);

    CompletableFuture.runAsync(stage::tryProcessItems).exceptionally(error -> null).join();

    assertThatThrownBy(stage::finishItems).isInstanceOf(StackOverflowError.class);
  }
}

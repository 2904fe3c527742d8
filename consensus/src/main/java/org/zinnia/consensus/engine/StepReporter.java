package org.zinnia.consensus.engine;

import org.zinnia.consensus.api.BlockStep;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.Instance;

/** Reports the steps of the main chain's blocks to the listener. */
record StepReporter(ReplicaContext context, Instance instance) {
  void reportStep(BlockStep step, long height) {
    reportStep(step, height, context.getTimeMillis());
  }

  /** The execution has ended now. */
  void reportExecution(long height, long startMillis) {
    reportStep(BlockStep.EXECUTING, height, startMillis);
    reportStep(BlockStep.EXECUTED, height);
  }

  void reportStep(BlockStep step, long height, long timeMillis) {
    if (instance == Instance.MAIN) {
      context.getListener().onBlockStep(step, height, timeMillis);
    }
  }
}

package org.zinnia.testbed.load;

import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.TraceReader;
import org.zinnia.testbed.scenario.TransferRequest;

/** The transfers of some gateways, in order of time. */
interface Workload extends Closeable {
  /** {@code gateways} are gateway numbers in ascending order. */
  static Workload open(ClusterShape shape, LoadProfile profile, int[] gateways) throws IOException {
    if (profile.trace() == null) {
      return new GeneratedWorkload(shape, profile, gateways);
    }
    TraceReader reader = new TraceReader(profile.trace(), shape);
    return new Workload() {
      @Override
      public @Nullable TransferRequest createNextRequest() {
        TransferRequest request = reader.readRequest();
        while (request != null && Arrays.binarySearch(gateways, request.gateway()) < 0) {
          request = reader.readRequest();
        }
        return request;
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }

  /** Returns null after the last transfer. */
  @Nullable TransferRequest createNextRequest();

  @Override
  default void close() {}
}

package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.protocol.committee.ReplicaIdentity;

@Timeout(120)
class InvalidAddressTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  @ParameterizedTest
  @ValueSource(strings = {"127.0.0.1:0 ", "127.0.0.1", "", "a b:0", "127.0.0.1:70000", "[::1"})
  void takesAnInvalidAddressForOneUnreachableReplica(String address) {
    ReplicaIdentity valid = cluster.runtime.getCore().getReplica(0);
    var invalid = new ReplicaIdentity(valid.replicaKey(), valid.transportKey(), address, address);

    cluster.runtime.getCore().getTransport().resetBackoff(invalid);

    assertThat(new GovernanceClient(cluster.runtime).collectStatuses(Map.of(3, invalid))).isEmpty();
  }
}

package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.Replica;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.KeyPossession;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.world.FakeSignatures;
import org.zinnia.simulator.world.Host;

class GatewayReadTest {
  private static final int ADMIN_ID = Ids.createAdminId(0);
  private static final int GATEWAY_ID = Ids.createGatewayId(0, 99);
  private static final SigningKey KEY = FakeSignatures.createKey("new");

  private final ScriptedCluster script = new ScriptedCluster(4, BankSet.EMPTY);
  private final Host host = script.getHost(0);

  @Test
  void readsARegistrationAndARevocationFromTheirCommit() {
    script.simulation.runUntilCommitted(1);

    assertVisibleFromCommit(
        0,
        new Operation.RegisterGateway(GATEWAY_ID, KEY.getPublicKey()),
        replica -> replica.readGateway(GATEWAY_ID) != null);
    assertVisibleFromCommit(
        1,
        new Operation.RevokeGateway(GATEWAY_ID),
        replica -> replica.readGateway(GATEWAY_ID).isRevoked());
  }

  @Test
  void readsAnAdminKeyFromTheCommitOfItsRotation() {
    script.simulation.runUntilCommitted(1);
    var rotation =
        KeyPossession.createRotation(script.cluster.getGenesisHistory().getChainId(), 0, KEY);
    for (int sequence = 0; sequence < 2; sequence++) {
      Entries.saveEntry(script, 0, new EntryContent(ADMIN_ID, sequence, rotation.get(sequence)));
    }

    assertVisibleFromCommit(
        2,
        rotation.getLast(),
        replica -> replica.readGateway(ADMIN_ID).key().equals(KEY.getPublicKey()));
  }

  private void assertVisibleFromCommit(
      long sequence, Operation operation, Predicate<Replica> isVisible) {
    Entries.submitEntries(
        host, List.of(Entries.signEntry(host, 0, new EntryContent(ADMIN_ID, sequence, operation))));
    script.runUntil(
        () -> {
          boolean isCommitted = host.getDisk().findEntryHeight(ADMIN_ID, sequence) >= 0;
          assertThat(isVisible.test(host.getReplica())).isEqualTo(isCommitted);
          return isCommitted;
        });
  }
}

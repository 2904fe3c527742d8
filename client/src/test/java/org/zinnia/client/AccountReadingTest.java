package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.read.AccountReading;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.epoch.EpochHistory;

class AccountReadingTest {
  private final MockFeedTransport replicas = new MockFeedTransport();

  @Test
  void countsARootOfAClosedEpochOnlyIfAQuorumOfTheNewestCommitteeNamesIt() {
    AccountReading genuine = readNextCheckpoint();
    AccountReading invented = readNextCheckpoint();
    replicas.chain.recoverFromFork(1);
    EpochHistory history = replicas.getHistory();
    List<AccountReading> both = List.of(genuine, invented);

    assertThat(AccountReading.selectHighest(both, both, history)).isNull();
    assertThat(AccountReading.selectHighest(both, List.of(genuine, genuine), history))
        .isSameAs(genuine);
    assertThat(genuine.toProvenAccount(history).isStale()).isTrue();

    AccountReading current = readNextCheckpoint();
    assertThat(AccountReading.selectHighest(List.of(invented, current), List.of(), history))
        .isSameAs(current);
    assertThat(current.toProvenAccount(history).isStale()).isFalse();
  }

  private AccountReading readNextCheckpoint() {
    replicas.addTransfers(1);
    Certificate checkpoint = replicas.chain.findReceipt(0).blockProof().certificate();
    return new AccountReading(null, checkpoint, Wire.ReplicaView.getDefaultInstance());
  }
}

package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.simulator.world.Host;

class AccountReadTest {
  @Test
  void readsAFundingAccountFromTheCommitOfItsQuorumOfApprovals() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    Host host = script.getHost(0);
    long accountId = Ids.createAccountId(0, 99);
    var approval = new Operation.ApproveFundingAccount(accountId, Currency.parseCode("EUR"), 1_000);
    script.simulation.runUntilCommitted(1);

    for (int bank = 0; bank < 4; bank++) {
      int adminId = Ids.createAdminId(bank);
      Entries.submitEntries(
          host, List.of(Entries.signEntry(host, 0, new EntryContent(adminId, 0, approval))));
      script.runUntil(
          () -> {
            assertThat(host.getReplica().readAccount(accountId).account() != null)
                .isEqualTo(host.getDisk().findEntryHeight(Ids.createAdminId(2), 0) >= 0);
            return host.getDisk().findEntryHeight(adminId, 0) >= 0;
          });
    }
  }
}

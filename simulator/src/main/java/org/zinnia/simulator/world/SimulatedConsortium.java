package org.zinnia.simulator.world;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * The keys and genesis of a simulated cluster. Few, small accounts make transfers depend on each
 * other.
 */
public final class SimulatedConsortium {
  public static final int TRADING_BANK_COUNT = 3;
  public static final int GATEWAYS_PER_BANK = 2;
  public static final int ACCOUNTS_PER_BANK = 2;
  public static final long OPENING_BALANCE = 100;

  private SimulatedConsortium() {}

  public static SigningKey getReplicaKey(int bank) {
    return FakeSignatures.createKey("replica " + bank);
  }

  public static PublicKey getTransportKey(int bank) {
    return FakeSignatures.createKey("transport " + bank).getPublicKey();
  }

  /** Gateway index 0 of a bank gives its admin key. */
  public static SigningKey getGatewayKey(int gatewayId) {
    return FakeSignatures.createKey("gateway " + gatewayId);
  }

  /** Returns gateway 0 or 1 of those of {@code bank} that use the client library. */
  public static int getLibraryGatewayId(int bank, int index) {
    return Ids.createGatewayId(bank, GATEWAYS_PER_BANK + 1 + index);
  }

  /** The seed enters the chain id, and so the order of leaders. */
  static EpochHistory createHistory(ClusterOptions options) {
    List<Member> members = new ArrayList<>();
    for (int bank = 0; bank < options.replicaCount(); bank++) {
      String host = "bank" + bank + ".invalid";
      members.add(
          new Member(
              "Bank " + bank,
              String.format(Locale.ROOT, "BANKZZ00%03d", bank),
              getGatewayKey(Ids.createAdminId(bank)).getPublicKey(),
              new ReplicaIdentity(
                  getReplicaKey(bank).getPublicKey(),
                  getTransportKey(bank),
                  host + ":1",
                  host + ":2")));
    }
    List<Genesis.Gateway> gateways = new ArrayList<>();
    List<Genesis.AccountRange> accounts = new ArrayList<>();
    for (int bank = 0; bank < TRADING_BANK_COUNT; bank++) {
      for (int index = 1;
          index <= GATEWAYS_PER_BANK * (options.hasLibraryClients() ? 2 : 1);
          index++) {
        int gatewayId = Ids.createGatewayId(bank, index);
        gateways.add(new Genesis.Gateway(gatewayId, getGatewayKey(gatewayId).getPublicKey()));
      }
      accounts.add(
          new Genesis.AccountRange(
              Ids.createAccountId(bank, 0),
              ACCOUNTS_PER_BANK,
              Currency.parseCode("EUR"),
              OPENING_BALANCE,
              0));
    }
    return new EpochHistory(
        new Genesis(
            "simulation " + options.seed(), members, gateways, accounts, options.retention()),
        new FakeSignatures());
  }
}

package org.zinnia.simulator.world;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Retention;

/**
 * The fixed properties of one simulated cluster.
 *
 * @param malicious the banks whose keys the adversary holds
 * @param maximumDelayMillis the largest fixed one-way delay of a link
 * @param isEncodingMessages whether messages pass through the wire codec, which is slower
 * @param governance null unless a random run has several committee changes or waivers
 * @param hasLibraryClients whether the genesis has gateways for a payer and feed consumers
 * @param retention null for the default, which no run reaches
 */
public record ClusterOptions(
    long seed,
    int replicaCount,
    BankSet malicious,
    ReplicaConfig config,
    int maximumDelayMillis,
    boolean isEncodingMessages,
    @Nullable GovernancePlan governance,
    boolean hasLibraryClients,
    @Nullable Retention retention) {
  /** Long intervals keep the number of events in a simulated second low. */
  public static final ReplicaConfig DEFAULT_CONFIG =
      new ReplicaConfig(150, 400, 1_500, 300, 2_000, 400, 4_096, 1 << 20);

  public ClusterOptions(
      long seed,
      int replicaCount,
      BankSet malicious,
      ReplicaConfig config,
      int maximumDelayMillis,
      boolean isEncodingMessages) {
    this(
        seed,
        replicaCount,
        malicious,
        config,
        maximumDelayMillis,
        isEncodingMessages,
        null,
        false,
        null);
  }

  public ClusterOptions(long seed, int replicaCount, BankSet malicious) {
    this(seed, replicaCount, malicious, DEFAULT_CONFIG, 30, true);
  }

  /** With a third of the seeds, a ledger evicts keys after a few entries and needs the index. */
  KeyTableLimits getKeyTableLimits() {
    return seed % 3 == 0 ? new KeyTableLimits(4, 1, 8) : KeyTableLimits.DEFAULT;
  }

  public ClusterOptions withConfig(ReplicaConfig otherConfig) {
    return new ClusterOptions(
        seed,
        replicaCount,
        malicious,
        otherConfig,
        maximumDelayMillis,
        isEncodingMessages,
        governance,
        hasLibraryClients,
        retention);
  }

  public ClusterOptions withRetention(Retention otherRetention) {
    return new ClusterOptions(
        seed,
        replicaCount,
        malicious,
        config,
        maximumDelayMillis,
        isEncodingMessages,
        governance,
        hasLibraryClients,
        otherRetention);
  }
}

package org.zinnia.promises.run;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.zinnia.promises.record.Control;

/**
 * The banks' admins. They limit, revoke and replace one gateway of each paying bank, which both
 * library hosts use, and suspend one of those banks. Runs on the thread of the workload.
 */
final class Controls {
  private static final int FIRST_GATEWAY_INDEX = Hosts.HOST_COUNT + 1;

  /** Above the numbers that the approval of a retention uses. */
  private static final long FIRST_SEQUENCE = 1000;

  /** Orders use a gateway for this many calls of {@link #sendChanges} after its revocation. */
  private static final int REPLACEMENT_DELAY_COUNT = 2;

  private final Recorder recorder;
  private final Hosts hosts;
  private final int bankCount;
  private final Random random;
  private final Map<Integer, Integer> gatewayIndexes = new HashMap<>();
  private final Map<Integer, Integer> replacementCallCounts = new HashMap<>();
  private final Map<Integer, Long> lastSequences = new HashMap<>();
  private int callCount;
  private boolean isSuspended;

  Controls(Recorder recorder, Hosts hosts, int bankCount, Random random) {
    this.recorder = recorder;
    this.hosts = hosts;
    this.bankCount = bankCount;
    this.random = random;
  }

  int getGatewayIndex(int bank) {
    return gatewayIndexes.getOrDefault(bank, FIRST_GATEWAY_INDEX);
  }

  /** Called twice a second. */
  void sendChanges() {
    callCount++;
    // A revocation on one branch must meet transfers of that gateway on the other.
    int revocationInterval = hosts.isForkIsolated ? 4 : 40;
    for (int bank : hosts.banks) {
      int gatewayIndex = getGatewayIndex(bank);
      Integer replacementCallCount = replacementCallCounts.get(bank);
      if (replacementCallCount != null) {
        if (replacementCallCount == callCount) {
          replaceGateway(bank);
        }
      } else if (random.nextInt(revocationInterval) == 0
          && gatewayIndex < Hosts.GATEWAYS_PER_BANK) {
        sendControl(bank, new Control.Revocation(gatewayIndex));
        replacementCallCounts.put(bank, callCount + REPLACEMENT_DELAY_COUNT);
      } else if (random.nextInt(8) == 0) {
        sendControl(
            bank,
            new Control.Limit(
                gatewayIndex,
                callCount,
                random.nextInt(1, Workload.ACCOUNTS_PER_BANK),
                random.nextInt(200, 5000),
                random.nextInt(200, 3000)));
      }
    }
    if (random.nextInt(isSuspended ? 4 : 30) == 0) {
      approveSuspension(!isSuspended);
    }
  }

  /** The resumption is new, because an epoch change can have expired some earlier approvals. */
  void endRestrictions() {
    hosts.banks.stream().filter(replacementCallCounts::containsKey).forEach(this::replaceGateway);
    approveSuspension(false);
  }

  /** A revoked gateway gets no receipts, so the hosts' own gateways decide its open orders. */
  private void replaceGateway(int bank) {
    int gatewayIndex = getGatewayIndex(bank);
    replacementCallCounts.remove(bank);
    gatewayIndexes.put(bank, gatewayIndex + 1);
    recorder.abandonOrders(bank, gatewayIndex).forEach(hosts::repeatOrCancel);
  }

  private void approveSuspension(boolean suspends) {
    isSuspended = suspends;
    Control approval =
        new Control.Suspension(hosts.banks.get(1), suspends, System.currentTimeMillis());
    for (int bank = 0; bank < bankCount; bank++) {
      sendControl(bank, approval);
    }
  }

  private void sendControl(int bank, Control control) {
    long sequence = lastSequences.merge(bank, FIRST_SEQUENCE, (last, _) -> last + 1);
    recorder.sendControl(hosts.selectLibrary(), new Recorder.AdminEntry(bank, sequence, control));
  }
}

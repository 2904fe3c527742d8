package org.zinnia.testbed.load;

import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;
import org.zinnia.client.LinkShaper;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.testbed.scenario.Event;
import org.zinnia.testbed.scenario.WanProfile;
import org.zinnia.testbed.wan.NetworkState;
import org.zinnia.testbed.wan.WanModel;

/** Applies the WAN profile, extra delays and a fork's split to the links of gateways. */
final class GatewayLinks implements LinkShaper {
  /** The client does not give sizes. A receipt with its certificate fills two packets. */
  private static final int RESPONSE_BYTES = 2 * WanModel.PACKET_BYTES;

  private final WanModel model;
  private volatile NetworkState network = NetworkState.INITIAL;

  GatewayLinks(WanProfile profile) {
    model = new WanModel(profile);
  }

  synchronized void applyEvent(Event event) {
    network = network.applyEvent(event);
  }

  @Override
  public int getDelayMillis(int gatewayId, int replica, boolean isOutbound) {
    if (gatewayId < 0) {
      return 0;
    }
    NetworkState current = network;
    int bank = Ids.getGatewayBank(gatewayId);
    if (!current.isGatewayConnected(gatewayId, replica)) {
      return CUT;
    }
    RandomGenerator random = ThreadLocalRandom.current();
    long delayMicros =
        isOutbound
            ? model.sampleDelayMicros(bank, replica, WanModel.PACKET_BYTES, random)
            : model.sampleDelayMicros(replica, bank, RESPONSE_BYTES, random)
                + 1000L * current.getExtraDelayMillis(replica);
    return (int) ((delayMicros + 500) / 1000);
  }
}

package org.zinnia.testbed.replica;

import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.testbed.wan.NetworkState;

/**
 * One line on a replica's standard input. An honest replica gets link conditions only.
 *
 * @param unreachablePeers cut in both directions, so that the connections time out
 * @param blockedPeers the peers to which outbound frames are dropped
 */
public record ControlMessage(
    BankSet unreachablePeers,
    BankSet blockedPeers,
    int extraDelayMillis,
    @Nullable AdversaryCommand attack) {

  public static ControlMessage create(
      NetworkState network, int replica, @Nullable AdversaryCommand attack) {
    BankSet blocked = network.findBlockedPeers(replica);
    return new ControlMessage(
        blocked.filter(peer -> network.findBlockedPeers(peer).contains(replica)), blocked,
        network.getExtraDelayMillis(replica), attack);
  }

  static ControlMessage parseLine(String line) {
    return RecordMapper.fromJson(
        Documents.parseJson(line.getBytes(StandardCharsets.UTF_8)), ControlMessage.class);
  }

  public String formatLine() {
    return RecordMapper.toJson(this) + "\n";
  }
}

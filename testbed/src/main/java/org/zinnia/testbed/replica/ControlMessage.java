package org.zinnia.testbed.replica;

import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.testbed.wan.NetworkState;

/**
 * One line on a replica's standard input. An honest replica gets no attack.
 *
 * @param unreachablePeers cut in both directions, so that the connections time out
 * @param blockedSenders cut in one direction: their messages are discarded on arrival
 * @param nextLeaders if there are any, the other replicas decline to lead until one of them does
 */
public record ControlMessage(
    BankSet unreachablePeers,
    BankSet blockedSenders,
    BankSet udpBlockedReplicas,
    int extraDelayMillis,
    int syncDelayMillis,
    BankSet nextLeaders,
    @Nullable AdversaryCommand attack) {

  public static ControlMessage create(
      NetworkState network, int replica, @Nullable AdversaryCommand attack) {
    BankSet senders =
        BankSet.of(
            IntStream.range(0, Ids.MAXIMUM_BANK_COUNT)
                .filter(sender -> network.findBlockedPeers(sender).contains(replica))
                .toArray());
    BankSet unreachable = senders.intersect(network.findBlockedPeers(replica));
    return new ControlMessage(
        unreachable,
        senders.filter(sender -> !unreachable.contains(sender)),
        network.udpBlockedReplicas(),
        network.getExtraDelayMillis(replica),
        0,
        BankSet.EMPTY,
        attack);
  }

  public ControlMessage withNextLeaders(BankSet banks) {
    return new ControlMessage(
        unreachablePeers,
        blockedSenders,
        udpBlockedReplicas,
        extraDelayMillis,
        syncDelayMillis,
        banks,
        attack);
  }

  public ControlMessage withSyncDelay(int delayMillis) {
    return new ControlMessage(
        unreachablePeers,
        blockedSenders,
        udpBlockedReplicas,
        extraDelayMillis,
        delayMillis,
        nextLeaders,
        attack);
  }

  static ControlMessage parseLine(String line) {
    return RecordMapper.fromJson(
        Documents.parseJson(line.getBytes(StandardCharsets.UTF_8)), ControlMessage.class);
  }

  public String formatLine() {
    return RecordMapper.toJson(this) + "\n";
  }
}

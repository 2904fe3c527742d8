package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MessageFilter;

/**
 * An attacker who records every group that a replica sends or withholds, and submits it to another
 * replica: at once, on the other side of a fork, or after the horizon has moved.
 */
final class GroupCopier implements MessageFilter {
  private static final int MAXIMUM_GROUP_COUNT = 2_000;
  private static final int RECENT_GROUP_COUNT = 8;

  private final Cluster cluster;
  private final RandomGenerator random;
  private final Set<Digest> seenBatches = new HashSet<>();
  private final List<Group> groups = new ArrayList<>();

  GroupCopier(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.getRandom();
  }

  @Override
  public Verdict filterMessage(Host sender, Host receiver, Message message) {
    if (!sender.isMalicious()
        && message instanceof DisseminationMessage.BatchMessage sent
        && groups.size() < MAXIMUM_GROUP_COUNT
        && sent.batch().getOrigin() == sender.getBank()
        && seenBatches.add(sent.batch().getDigest())) {
      IntStream.range(0, sent.batch().getGroupCount())
          .mapToObj(sent.batch()::getGroup)
          .filter(group -> !group.items().getFirst().id().isSequence())
          .forEach(groups::add);
    }
    return Verdict.DELIVER;
  }

  void copyGroups() {
    Host host = RandomChoices.selectElement(random, cluster.getHosts());
    List<Group> withheld = cluster.getWithheldGroups();
    if (groups.isEmpty() || !GroupSigner.isAcceptingGroups(host)) {
      return;
    }
    List<Group> copies = new ArrayList<>();
    copies.add(RandomChoices.selectElement(random, groups));
    copies.add(
        groups.get(
            groups.size() - 1 - random.nextInt(Math.min(groups.size(), RECENT_GROUP_COUNT))));
    cluster.getCoverage().countEvent("COPIED_GROUP");
    if (!withheld.isEmpty()) {
      copies.add(RandomChoices.selectElement(random, withheld));
      cluster.getCoverage().countEvent("WITHHELD_GROUP");
    }
    GroupSigner.submitGroups(host, copies);
  }
}

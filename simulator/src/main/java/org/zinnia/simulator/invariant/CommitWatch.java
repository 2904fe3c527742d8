package org.zinnia.simulator.invariant;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.Trace;

/**
 * Follows the commit certificate of one run of an honest replica. If its next certificate of the
 * same epoch is on another branch, the replica must freeze, or gossip the earlier one.
 */
final class CommitWatch {
  /** A replica can gossip several certificates in turn. */
  private static final int STATUS_COUNT = 32;

  private final ClusterOptions options;
  private final Host host;
  private final BlockRegistry blocks;
  private @Nullable Certificate current;
  private @Nullable Certificate replaced;
  private int statusCount;

  /** Starts from the certificate on the host's disk. */
  CommitWatch(ClusterOptions options, Host host, BlockRegistry blocks) {
    this.options = options;
    this.host = host;
    this.blocks = blocks;
    current = StoredDocument.COMMIT_CERTIFICATE.loadValue(host.getDisk());
  }

  void onHeadChanged(ChainHead head) {
    Certificate next = head.commitCertificate();
    if (head.isStale()) {
      current = null;
      replaced = null;
    } else if (next != null && !next.equals(current)) {
      if (replaced == null
          && current != null
          && current.statement().epoch() == next.statement().epoch()
          && blocks.isConflicting(current.getBlockId(), next.getBlockId())) {
        replaced = current;
        statusCount = 0;
      }
      current = next;
    }
  }

  void onStatusSent(GossipMessage.Status status) {
    Certificate expected = replaced;
    if (expected == null || status.certificates().contains(expected)) {
      replaced = null;
      return;
    }
    Invariant.COMMIT_IS_KEPT_AS_EVIDENCE.check(
        options,
        ++statusCount < STATUS_COUNT,
        () ->
            "%s follows another branch than %s, and has dropped that certificate"
                .formatted(host, Trace.formatStatement(expected.statement())));
  }
}

package org.zinnia.node.operator;

import io.grpc.StatusRuntimeException;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.api.UpgradeStatus;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.ReplicaViews;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.host.ReplicaUnavailableException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.release.NodeReleases;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The bodies of /v1/status and /v1/members. Their field names are a public contract. */
final class StatusJson {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  private StatusJson() {}

  static ObjectNode describeStatus(ReplicaHost host) {
    ReplicaStatus status = host.getStatus();
    Integer bank = host.findLocalSeat(status);
    ObjectNode json =
        NODES
            .objectNode()
            .put("state", status.state().name())
            .put("since", Instant.ofEpochMilli(status.sinceMillis()).toString())
            .put("reason", host.describeReason(status))
            .put("next_action", host.describeNextAction(status))
            .put("writable", host.isWritable(status))
            .put("stale", status.isStale())
            .put("reads", describeReads(host))
            .put("signing", status.isSigning())
            .put("epoch", status.epoch())
            .put("view", status.view())
            .put("leader", status.leader() < 0 ? null : Integer.valueOf(status.leader()))
            .put("height", status.committedTip().height())
            .put("block_hash", status.committedTip().hash().toHex());
    json.putObject("finality")
        .put("height", status.finality().height())
        .put("lag", (double) status.finality().lagMillis() / 1000)
        .put("delayed", status.finality().isDelayed());
    json.putObject("checkpoint")
        .put("height", status.checkpointHeight())
        .put("age", getCheckpointAgeSeconds(status));
    long requiredHeight = status.payments().forgottenHeight() + 1;
    json.putObject("payment_index")
        .put("complete", status.hasCompleteIndex())
        .put("blocks_remaining", Math.max(0, status.paymentIndex().lowestHeight() - requiredHeight))
        .put("key_count", status.paymentIndex().keyCount())
        .put("horizon_height", status.payments().horizon().height())
        .put("forgotten_height", status.payments().forgottenHeight());
    json.putObject("committee")
        .put("size", status.committee().getSize())
        .put("quorum", status.committee().getQuorum())
        .set("unreachable", listBanks(status.getObservedUnreachable()))
        .set("proven_faulty", listBanks(status.provenFaulty()));
    json.set(
        "recovery",
        status.recovery() == null || !status.isObservingPeers()
            ? NODES.nullNode()
            : describeRecovery(status.recovery()));
    UpgradeStatus upgrade = host.getUpgradeStatus();
    ReleaseReport.addReleases(json, upgrade.own());
    NetworkJson.addNetworkStatus(
        json, host.getTransport(), status.isWritable() || upgrade.confirmedVersion() != null);
    return json.put("disk_free_bytes", host.getDiskFreeBytes())
        .put("chain_id", host.getHead().history().getChainId().toHex())
        .put("bank", bank)
        .put("entry_count", status.entryCount())
        .put("lowest_height", status.lowestHeight())
        .put("signature_gap_height", status.signatureGapHeight())
        .put("fetched_bytes", status.fetchedBytes());
  }

  static ObjectNode describeMembers(ReplicaHost host) {
    ReplicaStatus status = host.getStatus();
    ObjectNode json = NODES.objectNode().put("epoch", status.epoch());
    ArrayNode members = json.putArray("members");
    Map<Integer, NodeReleases> releases = new ReleaseReport(host).collectSeatReleases();
    for (Member member : host.getHead().history().getMembers()) {
      int bank = members.size();
      ReplicaIdentity seat = status.committee().getSeats().get(bank);
      ObjectNode row = members.addObject();
      row.put("bank", bank)
          .put("name", member.name())
          .put("bic", member.bic())
          .put("status", describeSeat(status, bank))
          .put("admin_key", status.committee().getAdminKeys().get(bank).toHex())
          .set("replica", seat == null ? NODES.nullNode() : RecordMapper.toJson(seat));
      ReleaseReport.addReleases(row, releases.get(bank));
    }
    return json;
  }

  /** Returns null before the first checkpoint. */
  static @Nullable Double getCheckpointAgeSeconds(ReplicaStatus status) {
    return status.checkpointMillis() == 0
        ? null
        : Math.max(0, System.currentTimeMillis() - status.checkpointMillis()) / 1000.0;
  }

  /** Returns how the gateway API answers a read of a balance. */
  private static String describeReads(ReplicaHost host) {
    ReplicaViews views = new ReplicaViews(host);
    try {
      ChainHead head = views.getReadableHead();
      views.requireCurrentState(head, 0);
      return views.createView(head, host.getStatus().state()).getStale() ? "STALE" : "CURRENT";
    } catch (StatusRuntimeException | DataUnavailableException | ReplicaUnavailableException _) {
      return "REFUSED";
    }
  }

  private static String describeSeat(ReplicaStatus status, int bank) {
    if (status.provenFaulty().contains(bank)) {
      return "PROVEN_FAULTY";
    }
    if (!status.committee().getBanks().contains(bank)) {
      return "NO_SEAT";
    }
    if (!status.isObservingPeers()) {
      return "UNKNOWN";
    }
    return status.unreachable().contains(bank) ? "UNREACHABLE" : "REACHABLE";
  }

  private static ObjectNode describeRecovery(ReplicaStatus.Recovery recovery) {
    return NODES
        .objectNode()
        .put("phase", recovery.phase().name())
        .set("signers", listBanks(recovery.signers()))
        .put("required", recovery.required())
        .set("waiting_for", listBanks(recovery.waitingFor()))
        .put("blocks_remaining", recovery.blocksRemaining());
  }

  private static ArrayNode listBanks(BankSet banks) {
    ArrayNode array = NODES.arrayNode();
    Arrays.stream(banks.toArray()).forEach(array::add);
    return array;
  }
}

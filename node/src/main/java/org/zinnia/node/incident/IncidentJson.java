package org.zinnia.node.incident;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.branch.BranchListing;
import org.zinnia.history.incident.IncidentProofs;
import org.zinnia.history.incident.IncidentSummary;
import org.zinnia.history.incident.Timeline;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.document.Culprit;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.protocol.evidence.Proof;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The bodies of /v1/incidents. Their field names are a public contract. */
record IncidentJson(
    int epoch,
    ChainHead head,
    ReplicaStatus status,
    ChainStore store,
    Timeline timeline,
    BranchListing branches) {

  private enum State {
    OPEN,
    CLOSED,
    /** The other replicas send an excluded one nothing, so it does not see the end. */
    UNKNOWN
  }

  ObjectNode describeOverview() {
    EpochHistory history = head.history();
    Decision decision = findDecision();
    List<Proof> proofs = listProofs();
    Timeline.Event start = timeline.findEvent(Timeline.Kind.FROZEN);
    Timeline.Event end = timeline.findEvent(Timeline.Kind.WRITES_RESUMED);
    ObjectNode json =
        JsonNodeFactory.instance
            .objectNode()
            .put("id", epoch)
            .put("state", findState().name())
            .put("cause", describeCause(decision, proofs))
            .put("started", start == null ? null : formatTime(start))
            .put("resumed", end == null ? null : formatTime(end))
            .put("seats_before", history.getCommittee(epoch).getSize())
            .put(
                "seats_after", decision == null ? null : history.getCommittee(epoch + 1).getSize());
    ArrayNode culprits = json.putArray("culprits");
    Culprit.listSeated(proofs, history, epoch)
        .forEach(culprit -> culprits.add(RecordMapper.toJson(culprit)));
    return json;
  }

  ObjectNode describeDetails(SummaryCache.Result result) {
    ObjectNode json = describeOverview();
    ArrayNode events = json.putArray("timeline");
    for (Timeline.Event event : timeline.listEventsByTime()) {
      events
          .addObject()
          .put("time", formatTime(event))
          .put("kind", event.kind().name())
          .put("detail", event.detail());
    }
    ArrayNode proofs = json.putArray("proofs");
    listProofs().forEach(proof -> describeProof(proofs.addObject(), proof));
    Decision decision = findDecision();
    json.putNull("decision").putNull("summary").putNull("write_pause_s");
    if (decision != null) {
      describeDecision(json.putObject("decision"), decision);
    }
    if (result.summary() != null) {
      json.set("summary", RecordMapper.toJson(result.summary()));
      describeMinorDigits(json.putObject("minor_digits"), result.summary());
      json.put("write_pause_s", computePauseSeconds(result.summary()));
    }
    return json.put("summary_computing", result.isComputing())
        .put("incomplete_reason", branches.describeMissingBranches(epoch))
        .put(
            "summary_status",
            findState() == State.UNKNOWN
                ? "this replica is excluded and has stopped following the log, so ask another bank"
                : result.reason());
  }

  private State findState() {
    boolean isOpen =
        findDecision() == null
            || (status.recovery() != null && TimelineRecorder.findRecoveringEpoch(status) == epoch);
    if (!isOpen) {
      return State.CLOSED;
    }
    return status.state() == ReplicaState.EXCLUDED ? State.UNKNOWN : State.OPEN;
  }

  /**
   * Returns the block time from the surviving branch's end to the first block after the replay,
   * which is the same on every replica. Returns null if faulty replicas had moved the time ahead.
   */
  private @Nullable Double computePauseSeconds(IncidentSummary summary) {
    BlockHeader end = store.getHeader(summary.end());
    long startMillis = head.history().getStartHeader(epoch + 1).timestampMillis();
    return end == null || end.timestampMillis() < startMillis
        ? null
        : (end.timestampMillis() - startMillis) / 1000.0;
  }

  /** Leaves out a currency for which ISO 4217 defines no minor unit. */
  private static void describeMinorDigits(ObjectNode json, IncidentSummary summary) {
    Set<String> codes =
        summary.netChanges().stream()
            .map(change -> Currency.formatCode(change.currency()))
            .collect(Collectors.toSet());
    java.util.Currency.availableCurrencies()
        .filter(currency -> codes.contains(currency.getCurrencyCode()))
        .filter(currency -> currency.getDefaultFractionDigits() >= 0)
        .forEach(
            currency -> json.put(currency.getCurrencyCode(), currency.getDefaultFractionDigits()));
  }

  private String describeCause(@Nullable Decision decision, List<Proof> proofs) {
    // Above the fault bound, a displaced block may have a commit certificate that was withheld.
    Committee committee = head.history().getCommittee(epoch);
    boolean exceedsFaultBound =
        committee.findBanks(Proof.collectKeys(proofs)).size()
            > Thresholds.getFaultBound(committee.getSize());
    if (decision == null) {
      if (exceedsFaultBound) {
        return "FORK";
      }
      return status.state() == ReplicaState.RECONFIGURING ? "COMMITTEE_CHANGE" : "MISBEHAVIOR";
    }
    if (branches.hasSavedBranch(epoch)
        || decision.displaced().stream()
            .anyMatch(segment -> segment.isCommitted() || exceedsFaultBound)) {
      return "FORK";
    }
    return proofs.isEmpty() && decision.change() != null ? "COMMITTEE_CHANGE" : "MISBEHAVIOR";
  }

  private void describeProof(ObjectNode json, Proof proof) {
    Offense offense =
        Offense.isSameView(proof.first(), proof.second())
            ? Offense.EQUIVOCATION
            : Offense.LOCK_VIOLATION;
    json.put("offense", offense.name())
        .set("first", RecordMapper.toJson(proof.first()))
        .set("second", RecordMapper.toJson(proof.second()));
    ArrayNode banks = json.putArray("banks");
    Culprit.listSeated(List.of(proof), head.history(), epoch)
        .forEach(culprit -> banks.add(culprit.bank()));
  }

  private void describeDecision(ObjectNode json, Decision decision) {
    BlockHeader winner = decision.winner();
    json.put("winner_height", winner.height())
        .put("winner_hash", winner.computeId().hash().toHex());
    ArrayNode reporters = json.putArray("reporters");
    decision.reports().forEach(report -> reporters.add(report.bank()));
    ArrayNode segments = json.putArray("displaced");
    for (DisplacedSegment segment : decision.displaced()) {
      BlockId forkId = store.getCommittedId(segment.forkHeight());
      BlockHeader fork = forkId == null ? null : store.getHeader(forkId);
      segments
          .addObject()
          .put("committed", segment.isCommitted())
          .put("fork_height", segment.forkHeight())
          .put("parent_height", segment.parentHeight())
          .put("tip_height", segment.tip().height())
          .put("tip_hash", segment.tip().hash().toHex())
          .put("entry_count", countEntries(fork, store.getHeader(segment.tip())))
          .put("winner_entry_count", countEntries(fork, winner));
    }
  }

  /** Returns null while a header is being fetched. */
  private static @Nullable Long countEntries(
      @Nullable BlockHeader fork, @Nullable BlockHeader tip) {
    return fork == null || tip == null ? null : tip.entryCount() - fork.entryCount();
  }

  private @Nullable Decision findDecision() {
    List<EpochRecord> records = head.history().getRecords();
    return epoch < records.size() ? records.get(epoch).decision() : null;
  }

  private List<Proof> listProofs() {
    return IncidentProofs.addDecidedProofs(
        head.history(), epoch, IncidentProofs.selectProofs(head.history(), epoch, head.proofs()));
  }

  private static String formatTime(Timeline.Event event) {
    return Instant.ofEpochMilli(event.timeMillis()).toString();
  }
}

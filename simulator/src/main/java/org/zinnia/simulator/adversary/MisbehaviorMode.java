package org.zinnia.simulator.adversary;

/** What a malicious replica does apart from a fork. Written like {@code corrupt-sync}. */
public enum MisbehaviorMode {
  NONE,
  /** Sends nothing. */
  SILENT,
  /** Sends half of its peers a conflicting proposal or vote before each real one. */
  EQUIVOCATE,
  /** Sends valid redundant evidence and invalid signatures at a high rate. */
  FLOOD,
  /** Sends forged evidence against its peers. */
  ACCUSE,
  /** Alters the headers, blocks, manifests and state chunks that it serves. */
  CORRUPT_SYNC,
  /** Sends each batch to the leader only, or to all but the leader, and ignores batch requests. */
  WITHHOLD_BATCHES,
  /** Ignores the batches of other replicas while it leads. */
  CENSOR,
  /** Delays each proposal by the deadline of a wait. */
  SLOW_LEADER,
  /** Sends different reports, proposals and votes of an epoch change to different peers. */
  SPLIT_RECOVERY,
  /** As a leader, gets its blocks prepared but never committed. */
  STARVE_COMMITS,
  /** Sends batches of one skipped entry, and one batch again and again. */
  JUNK_BATCHES,
  /**
   * Keeps a backlog of skipped entries: the lowest replica in the largest batches, the others in
   * smaller ones.
   */
  UNEQUAL_JUNK,
  /**
   * Sends the largest batches of skipped entries to just enough replicas that all others fetch
   * them.
   */
  WITHHELD_JUNK,
  /** Sends valid admin entries that are the slowest to execute. */
  COSTLY_ENTRIES,
  /** Stays connected and leads, but votes for no block of another leader. */
  NO_VOTES,
  /** Times out every view of an epoch change in advance. */
  RECOVERY_TIMEOUTS,
  /** Keeps a backlog of the largest batches, in which each entry fails its signature check. */
  FORGED_JUNK,
  /** Delays each proposal by as much as lets it keep the lead, and sends it only to a quorum. */
  EDGE_LEADER,
  /** Keeps a backlog of the largest batches, which repeat valid groups whose ids are used. */
  REPEATED_JUNK;

  public static MisbehaviorMode parseName(String name) {
    return ModeNames.parseName(values(), name);
  }

  /** Returns whether the mode changes nothing until the replica leads a view. */
  public boolean needsLeadership() {
    return this == CENSOR || this == SLOW_LEADER || this == STARVE_COMMITS || this == EDGE_LEADER;
  }

  /**
   * Returns whether the mode keeps a backlog of entries that are skipped without a signature check.
   */
  public boolean isJunk() {
    return this == JUNK_BATCHES || this == UNEQUAL_JUNK || this == WITHHELD_JUNK;
  }

  public String getName() {
    return ModeNames.formatName(this);
  }
}

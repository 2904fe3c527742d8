package org.zinnia.ledger.api;

/** Limits that decide outcomes or block content. Changing one is a change of the protocol. */
public final class LedgerLimits {
  /** Before version 4, how far above its first unused sequence number a gateway may go. */
  public static final int SEQUENCE_GAP_BOUND = 65_536;

  public static final int MAXIMUM_ADMIN_INTERVALS = 65_536;
  public static final int MAXIMUM_INTERVALS_PER_BANK = 262_144;

  /** Revoked gateways count, the admin identity does not. */
  public static final int MAXIMUM_GATEWAYS_PER_BANK = 16_384;

  public static final int MAXIMUM_ADMIN_KEYS_PER_BANK = 4096;
  public static final int MAXIMUM_APPROVALS_PER_BANK = 16_384;

  /** Bounds the curve arithmetic that one bank can demand of the executing thread in one block. */
  public static final int MAXIMUM_NEW_KEYS_PER_BANK_AND_BLOCK = 256;

  /**
   * A bank's entries under keys that the same block installs. Their signatures cannot be checked
   * before the block executes.
   */
  public static final int MAXIMUM_NEW_KEY_ENTRIES_PER_BANK_AND_BLOCK = 256;

  /** Bounds the {@code UndoLog} and the lookups in other banks' approvals that one block causes. */
  public static final int MAXIMUM_CONTROL_ENTRIES_PER_BANK_AND_BLOCK = 256;

  /**
   * How far a decision's version may exceed the block's time. Without a bound, one approved
   * proposal could have a version that no later one can exceed.
   */
  public static final long MAXIMUM_VERSION_LEAD_MILLIS = 300_000;

  public static final int MAXIMUM_REPLAY_BLOCK_ENTRIES = 32_768;

  /** The queue entries that one replay block consumes, including those that it leaves out. */
  public static final int MAXIMUM_REPLAY_BLOCK_SCAN = 262_144;

  /** How often a replayed transfer that lacks funds is tried again. */
  public static final int MAXIMUM_RETRY_PASSES = 8;

  /** Bounds the ids that a suspended bank can add to the index, by cancels or imports. */
  public static final int MAXIMUM_SUSPENDED_ENTRIES_PER_BANK_AND_BLOCK = 64;

  /** A group's signature stays valid for at least this long. */
  public static final long MINIMUM_HORIZON_INTERVAL_MILLIS = 60_000;

  /** So many marks fit in one state chunk. */
  public static final int MAXIMUM_MARK_COUNT = 2048;

  /** Only in version 3. */
  public static final int MAXIMUM_CLAIMS_PER_BANK_AND_BLOCK = 256;

  /** Only in version 3. A bank's older reservations are evicted, a page at a time. */
  public static final int RETAINED_RESERVATIONS_PER_BANK = 1 << 20;

  private LedgerLimits() {}
}

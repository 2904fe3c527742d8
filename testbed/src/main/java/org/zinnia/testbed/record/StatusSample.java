package org.zinnia.testbed.record;

import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.MisbehaviorMode;

/**
 * What one replica reported about itself at one time.
 *
 * @param recoveryPhase null outside an epoch change and its replay
 * @param members the banks with a seat
 * @param attackFlags the attacks that a malicious process has carried out, one bit for each
 */
public record StatusSample(
    long timeMicros,
    long processId,
    ReplicaState state,
    ReplicaStatus.@Nullable Phase recoveryPhase,
    long sinceMillis,
    boolean isStale,
    boolean isSigning,
    boolean isFinalityDelayed,
    int epoch,
    int leader,
    long height,
    long lowestHeight,
    boolean hasSignatureGap,
    long checkpointHeight,
    BankSet members,
    BankSet provenFaulty,
    long fetchedBytes,
    long attackFlags,
    Usage usage)
    implements Encodable {
  /** In {@code attackFlags}: the process has taken the node over in an upgrade. */
  public static final long UPGRADE_FLAG = 1L << 62;

  private static final int VERSION = 4;
  static final int LENGTH = 1 + 8 + 8 + 2 + 8 + 3 + 4 + 4 + 3 * 8 + 1 + 2 * 16 + 4 * 8;

  /** The process's totals since its start. */
  public record Usage(long cpuMicros, long peakResidentBytes) {}

  public static StatusSample fromStatus(
      long timeMicros, ReplicaStatus status, long attackFlags, Usage usage) {
    ReplicaStatus.Recovery recovery = status.recovery();
    return new StatusSample(
        timeMicros,
        ProcessHandle.current().pid(),
        status.state(),
        recovery == null ? null : recovery.phase(),
        status.sinceMillis(),
        status.isStale(),
        status.isSigning(),
        status.finality().isDelayed(),
        status.epoch(),
        status.leader(),
        status.committedTip().height(),
        status.lowestHeight(),
        status.signatureGapHeight() != null,
        status.checkpointHeight(),
        status.committee().getBanks(),
        status.provenFaulty(),
        status.fetchedBytes(),
        attackFlags,
        usage);
  }

  /** Returns whether {@code process} wrote this, or the child that it handed its node to. */
  public boolean isOfProcess(ProcessHandle process) {
    return processId == process.pid()
        || ProcessHandle.of(processId).flatMap(ProcessHandle::parent).equals(Optional.of(process));
  }

  /** Returns the flag for a vote sent to side {@code sideIndex} of a fork. */
  public static long getSideFlag(int sideIndex) {
    return 1L << sideIndex;
  }

  public static long getModeFlag(MisbehaviorMode mode) {
    return 4L << mode.ordinal();
  }

  static StatusSample read(ByteReader reader) {
    reader.readVersion("status sample", VERSION);
    return new StatusSample(
        reader.readLong(),
        reader.readLong(),
        reader.readEnum(ReplicaState.values()),
        readRecoveryPhase(reader),
        reader.readLong(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readLong(),
        reader.readBoolean(),
        reader.readLong(),
        BankSet.read(reader),
        BankSet.read(reader),
        reader.readLong(),
        reader.readLong(),
        new Usage(reader.readLong(), reader.readLong()));
  }

  private static ReplicaStatus.@Nullable Phase readRecoveryPhase(ByteReader reader) {
    int code = reader.readByte();
    return code == 0 ? null : ReplicaStatus.Phase.values()[code - 1];
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeByte(VERSION)
        .writeLong(timeMicros)
        .writeLong(processId)
        .writeByte(state.ordinal())
        .writeByte(recoveryPhase == null ? 0 : 1 + recoveryPhase.ordinal())
        .writeLong(sinceMillis)
        .writeBoolean(isStale)
        .writeBoolean(isSigning)
        .writeBoolean(isFinalityDelayed)
        .writeInt(epoch)
        .writeInt(leader)
        .writeLong(height)
        .writeLong(lowestHeight)
        .writeBoolean(hasSignatureGap)
        .writeLong(checkpointHeight)
        .write(members)
        .write(provenFaulty)
        .writeLong(fetchedBytes)
        .writeLong(attackFlags)
        .writeLong(usage.cpuMicros)
        .writeLong(usage.peakResidentBytes);
  }

  /** Returns whether the replica reports an unresolved conflict. */
  public boolean isFrozen() {
    return state == ReplicaState.CONFLICT || state == ReplicaState.RECOVERING;
  }

  /** Returns whether the replica accepts writes, votes, and holds the whole history. */
  public boolean isHealthy() {
    return state == ReplicaState.ACTIVE && isSigning && lowestHeight == 0;
  }
}

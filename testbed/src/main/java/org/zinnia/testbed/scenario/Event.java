package org.zinnia.testbed.scenario;

import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.adversary.ForkMode;
import org.zinnia.simulator.adversary.MisbehaviorMode;

/** One fault, or the end of one. */
public sealed interface Event {
  enum ProcessAction {
    KILL,
    STOP,
    START,
    PAUSE,
    RESUME,
    WIPE,
    COPY_DISK,
    RESTORE_DISK
  }

  /** {@code replicas} is null for the replica that leads the view when the event is played. */
  record ProcessFault(ProcessAction action, @Nullable BankSet replicas, boolean keepsSignerState)
      implements Event {
    public boolean losesDisk() {
      return action == ProcessAction.WIPE || action == ProcessAction.RESTORE_DISK;
    }
  }

  /** If {@code isOneWay}, only what a side sends to a later side is lost. */
  record Partition(List<BankSet> sides, boolean isOneWay) implements Event {}

  record Heal() implements Event {}

  /** Drops the UDP packets to and from {@code replicas}, until a {@link Heal}. */
  record BlockUdp(BankSet replicas) implements Event {}

  /** Adds {@code delayMillis} to everything that {@code replicas} send. */
  record Delay(BankSet replicas, int delayMillis) implements Event {}

  /** Adds {@code delayMillis} to each disk sync of {@code replicas}, or of the leader if null. */
  record DelaySyncs(@Nullable BankSet replicas, int delayMillis) implements Event {}

  /** Lets {@code replicas}, or the leader if null, run for only {@code percent} of each 100 ms. */
  record LimitCpu(@Nullable BankSet replicas, int percent) implements Event {}

  /** Sets the rate, and the banks that send the load's shares. Null keeps a value. */
  record ChangeLoad(@Nullable Double rate, @Nullable List<Integer> hotBanks) implements Event {}

  /** One gateway submits {@code rowCount} transfers at once, in addition to the load. */
  record SendFile(int gateway, int rowCount) implements Event {}

  /** The other replicas decline to lead until one of {@code replicas} leads. */
  record Lead(BankSet replicas) implements Event {}

  /** Starts a part of the run that the report has separate figures for. */
  record Phase(String name) implements Event {}

  /**
   * Starts a fork.
   *
   * @param sides the two groups of honest replicas
   * @param isDisjoint whether no gateway reaches a malicious replica, whose batches go to both
   *     sides
   */
  record Fork(
      ForkMode mode,
      BankSet malicious,
      List<BankSet> sides,
      BankSet oneSideOnly,
      boolean isDisjoint)
      implements Event {}

  enum SeatAction {
    READMIT,
    REPLACE
  }

  /**
   * Starts a clean machine with new keys for each of {@code replicas}, and seats them by one
   * proposal. Unless {@code waiverSeats} is empty, a waiver for them follows.
   */
  record ChangeSeats(SeatAction action, BankSet replicas, BankSet waiverSeats) implements Event {}

  record Reveal() implements Event {}

  /** Stages a build with the next protocol version on {@code replicas}. */
  record Stage(BankSet replicas) implements Event {}

  /** Approves that protocol version. */
  record Upgrade() implements Event {}

  /** Lasts until a condition holds, and delays the events after it. */
  sealed interface Wait extends Event {}

  /** Lasts until the current machine of every bank signs. */
  record AwaitSigning() implements Wait {}

  /** Lasts until both sides of the current fork have committed blocks of their own. */
  record AwaitFork() implements Wait {}

  /**
   * {@code leadingCount} limits how many of {@code replicas} misbehave as leaders in a row; 0 sets
   * no limit.
   */
  record Misbehave(MisbehaviorMode mode, BankSet replicas, int leadingCount) implements Event {
    @Override
    public BankSet getNextLeaders() {
      return leadingCount > 0 || mode.needsLeadership() ? replicas : BankSet.EMPTY;
    }
  }

  /** Returns the name of {@code constant} as scenario files spell it. */
  static String formatName(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Returns the replicas of which one must first be brought to the lead. */
  default BankSet getNextLeaders() {
    return this instanceof Lead lead ? lead.replicas : BankSet.EMPTY;
  }

  private static String formatTargets(@Nullable BankSet replicas) {
    return replicas == null ? "the leader" : replicas.toString();
  }

  default String formatDescription() {
    return switch (this) {
      case ProcessFault fault -> formatName(fault.action) + " " + formatTargets(fault.replicas);
      case Partition partition ->
          (partition.isOneWay ? "one-way partition " : "partition ") + partition.sides;
      case Heal _ -> "heal";
      case BlockUdp block -> "block-udp " + block.replicas;
      case Delay delay -> "delay " + delay.replicas + " by " + delay.delayMillis + " ms";
      case DelaySyncs delay ->
          "delay the syncs of "
              + formatTargets(delay.replicas)
              + " by "
              + delay.delayMillis
              + " ms";
      case LimitCpu limit ->
          "limit the CPU of " + formatTargets(limit.replicas) + " to " + limit.percent + "%";
      case ChangeLoad change ->
          "change the load"
              + (change.rate == null ? "" : " to " + Math.round(change.rate) + " a second")
              + (change.hotBanks == null ? "" : " with hot banks " + change.hotBanks);
      case SendFile file -> "file of " + file.rowCount + " rows from gateway " + file.gateway;
      case Lead lead -> "lead " + lead.replicas;
      case Phase phase -> "phase " + phase.name;
      case Fork fork -> formatName(fork.mode) + " fork by " + fork.malicious;
      case ChangeSeats change -> formatName(change.action) + " " + change.replicas;
      case Stage stage -> "stage " + stage.replicas;
      case Upgrade _ -> "upgrade";
      case Reveal _ -> "reveal";
      case AwaitSigning _ -> "await-signing";
      case AwaitFork _ -> "await-fork";
      case Misbehave misbehave ->
          "misbehave (" + formatName(misbehave.mode) + ") " + misbehave.replicas;
    };
  }
}

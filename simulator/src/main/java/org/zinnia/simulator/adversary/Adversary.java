package org.zinnia.simulator.adversary;

import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;

/**
 * Makes an unmodified replica malicious by sitting between it and its network, with its key. It has
 * no thread and no clock: the host calls every method on the replica's core thread.
 *
 * <p>An outbound message passes the misbehavior mode first and the fork second, so that a mode
 * cannot leak one side's certificates to the other.
 */
public final class Adversary {
  /** The longest time between two calls of {@link #runTasks}. */
  public static final long TICK_MILLIS = 50;

  /** How long after a fork command the partition between the sides must be in place. */
  public static final long PARTITION_DEADLINE_MILLIS = 700;

  private final AttackContext context;
  private @Nullable ForkAttack fork;
  private Misbehavior misbehavior;

  /** {@code config} is the configuration of the wrapped replica. */
  public Adversary(SigningKey replicaKey, ReplicaConfig config, AdversaryHost host) {
    context = new AttackContext(replicaKey, config, host);
    misbehavior = new Misbehavior(MisbehaviorMode.NONE, context, this::sendThroughFork);
  }

  /** A fork command has no effect if the key has no seat in the current epoch. */
  public void executeCommand(AdversaryCommand command) {
    switch (command) {
      case AdversaryCommand.Fork plan -> {
        if (context.getBank() >= 0) {
          fork = new ForkAttack(plan, context);
          context.reportEvent(
              new AdversaryEvent.PartitionRequired(plan.firstSide(), plan.secondSide()));
        }
      }
      case AdversaryCommand.Heal _ -> {
        if (fork != null) {
          fork.endFork();
        }
      }
      case AdversaryCommand.Misbehave misbehave -> {
        Misbehavior created = createMisbehavior(misbehave);
        misbehavior =
            misbehave.leadingCount() == 0
                ? created
                : new LeadingLimit(context, this::sendThroughFork, misbehave, created);
      }
    }
  }

  /** Takes a message that the replica wants to send, and sends any messages in its place. */
  public void sendOutbound(List<PublicKey> peers, Message message) {
    context.observeOwnMessage(message);
    misbehavior.sendOutbound(peers, message);
  }

  /** Returns whether the host should deliver this received message to the replica. */
  public boolean acceptInbound(PublicKey peer, Message message) {
    context.observePrepareVotes(message);
    return (fork == null || fork.acceptInbound(peer, message))
        && misbehavior.acceptInbound(peer, message);
  }

  public void runTasks() {
    if (fork != null) {
      fork.runTasks();
    }
    misbehavior.runTasks();
  }

  private void sendThroughFork(List<PublicKey> peers, Message message) {
    if (fork == null) {
      context.sendToPeers(peers, message);
    } else {
      fork.sendOutbound(peers, message);
    }
  }

  private Misbehavior createMisbehavior(AdversaryCommand.Misbehave command) {
    BiConsumer<List<PublicKey>, Message> output = this::sendThroughFork;
    return switch (command.mode()) {
      case NONE -> new Misbehavior(MisbehaviorMode.NONE, context, output);
      case SILENT -> new Silence(context, output);
      case EQUIVOCATE -> new Equivocation(context, output);
      case FLOOD -> new EvidenceFlood(context, output, command.floodRate());
      case ACCUSE -> new FalseAccusation(context, output);
      case CORRUPT_SYNC -> new SyncCorruption(context, output);
      case WITHHOLD_BATCHES -> new BatchWithholding(context, output, command);
      case CENSOR -> new Censorship(context, output, command);
      case SLOW_LEADER, EDGE_LEADER -> new SlowLeadership(context, output, command);
      case STARVE_COMMITS -> new CommitStarvation(context, output, command);
      case JUNK_BATCHES, UNEQUAL_JUNK, WITHHELD_JUNK, FORGED_JUNK, REPEATED_JUNK ->
          new JunkBatches(context, output, command);
      case COSTLY_ENTRIES -> new CostlyEntries(context, output, command);
      case NO_VOTES -> new VoteWithholding(context, output);
      case RECOVERY_TIMEOUTS -> new RecoveryTimeouts(context, output);
      case SPLIT_RECOVERY -> new RecoverySplit(context, output);
    };
  }
}

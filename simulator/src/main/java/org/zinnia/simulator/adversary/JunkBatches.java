package org.zinnia.simulator.adversary;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.DisseminationMessage.BatchRequest;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;

/**
 * The modes that send batches whose entries are all skipped. Each keeps a backlog at the leader,
 * and adds to it as blocks take it.
 */
final class JunkBatches extends LeaderMisbehavior {
  /** Two such batches fill a block exactly. */
  private static final int LARGE_ENTRY_COUNT = 8_160;

  private static final int MEDIUM_ENTRY_COUNT = 2_500;
  private static final int LARGE_BACKLOG_COUNT = 12;
  private static final int TINY_BACKLOG_COUNT = 512;
  private static final int TINY_BATCHES_PER_TICK = 64;

  private final AdversaryCommand.Misbehave command;
  private final Map<Digest, Long> backlogMillis = new LinkedHashMap<>();
  private final RepeatedGroups repeatedGroups = new RepeatedGroups();
  private @Nullable Batch firstBatch;
  private long nonce;

  JunkBatches(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(command, context, output);
    this.command = command;
    nonce = context.getTimeMillis() << 20;
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    observeProposal(message);
    super.sendOutbound(peers, message);
  }

  @Override
  boolean acceptInbound(PublicKey peer, Message message) {
    observeProposal(message);
    if (command.mode() == MisbehaviorMode.REPEATED_JUNK
        && message instanceof BatchMessage received
        && !command.accomplices().contains(received.batch().getOrigin())) {
      repeatedGroups.observeBatch(received.batch());
    }
    return !(isWithheld() && message instanceof BatchRequest);
  }

  @Override
  void runTasks() {
    super.runTasks();
    if (context.getBank() < 0) {
      return;
    }
    long expiredMillis = context.getTimeMillis() - context.getTimeouts().getBatchRetentionMillis();
    backlogMillis.values().removeIf(sentMillis -> sentMillis < expiredMillis);
    if (command.mode() == MisbehaviorMode.JUNK_BATCHES) {
      sendTinyAndRepeatedBatches();
    } else if (backlogMillis.size() < LARGE_BACKLOG_COUNT) {
      boolean isLarge =
          command.mode() != MisbehaviorMode.UNEQUAL_JUNK
              || command.accomplices().countBelow(context.getBank()) == 0;
      sendNewBatch(command.scaleCount(isLarge ? LARGE_ENTRY_COUNT : MEDIUM_ENTRY_COUNT));
    }
  }

  private void sendTinyAndRepeatedBatches() {
    if (firstBatch == null || firstBatch.getEpoch() != context.getCommittee().getEpoch()) {
      firstBatch = sendNewBatch(command.scaleCount(MEDIUM_ENTRY_COUNT));
    } else if (!backlogMillis.containsKey(firstBatch.getDigest())) {
      sendBatch(firstBatch);
    }
    for (int count = command.scaleCount(TINY_BATCHES_PER_TICK);
        count > 0 && backlogMillis.size() < TINY_BACKLOG_COUNT;
        count--) {
      sendNewBatch(1);
    }
  }

  private Batch sendNewBatch(int entryCount) {
    int epoch = context.getCommittee().getEpoch();
    Batch batch =
        switch (command.mode()) {
          case FORGED_JUNK -> createForgedBatch(entryCount);
          case REPEATED_JUNK ->
              repeatedGroups.createBatch(
                  Forgery.createJunkBatch(epoch, context.getBank(), 1, nonce++), entryCount);
          default -> Forgery.createJunkBatch(epoch, context.getBank(), entryCount, nonce++);
        };
    backlogMillis.put(batch.getDigest(), context.getTimeMillis());
    sendBatch(batch);
    return batch;
  }

  /** The signature is of another sequence number, so only the whole check rejects an entry. */
  private Batch createForgedBatch(int entryCount) {
    EpochHistory history = context.getHead().history();
    int adminId = Ids.createAdminId(context.getBank());
    Entry signed =
        Entry.sign(
            history.getChainId(),
            history.getEpoch(),
            new EntryContent(adminId, 0, new Operation.Cancel()),
            context.getAdminKey());
    List<Group> entries =
        Stream.generate(() -> new EntryContent(adminId, nonce++, new Operation.Cancel()))
            .limit(entryCount)
            .map(content -> Group.of(new Entry(signed.epoch(), content, signed.signature())))
            .toList();
    return Batch.of(history.getEpoch(), context.getBank(), entries);
  }

  private void sendBatch(Batch batch) {
    BankSet receivers = context.getCommittee().getBanks();
    if (isWithheld()) {
      int[] honest = receivers.subtract(command.accomplices()).toArray();
      receivers = command.accomplices();
      int holderCount = Thresholds.getFaultBound(context.getCommittee().getSize()) + 1;
      for (int index = 0; index < Math.min(holderCount, honest.length); index++) {
        receivers = receivers.add(honest[Math.floorMod(nonce + index, honest.length)]);
      }
    }
    sendAltered(context.getPeers(receivers), new BatchMessage(batch));
  }

  private void observeProposal(Message message) {
    if (message instanceof OrderingMessage.Proposal proposal) {
      proposal.block().getEntryPayload().batchDigests().forEach(backlogMillis::remove);
    }
  }

  private boolean isWithheld() {
    return command.mode() == MisbehaviorMode.WITHHELD_JUNK;
  }
}

package org.zinnia.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochHistory;

/**
 * See {@link MisbehaviorMode#COSTLY_ENTRIES}. Each entry opens an interval of used sequence numbers
 * below all others, and every eighth asks for a key that the bank has had before.
 */
final class CostlyEntries extends Misbehavior {
  private static final int ENTRIES_PER_TICK = 256;
  private static final int ROTATION_INTERVAL = 8;

  private final int entryCount;
  private long sequence = 1L << 40;

  CostlyEntries(
      AttackContext context,
      BiConsumer<List<PublicKey>, Message> output,
      AdversaryCommand.Misbehave command) {
    super(MisbehaviorMode.COSTLY_ENTRIES, context, output);
    entryCount = command.scaleCount(ENTRIES_PER_TICK);
  }

  @Override
  void runTasks() {
    int bank = context.getBank();
    if (bank < 0) {
      return;
    }
    EpochHistory history = context.getHead().history();
    SigningKey key = context.getAdminKey();
    List<Group> entries = new ArrayList<>();
    while (entries.size() < entryCount) {
      sequence -= 2;
      Operation operation =
          sequence / 2 % ROTATION_INTERVAL == 0
              ? new Operation.RotateAdminKey(key.getPublicKey())
              : new Operation.Cancel();
      EntryContent content = new EntryContent(Ids.createAdminId(bank), sequence, operation);
      entries.add(Group.sign(history.getChainId(), history.getEpoch(), Horizon.ZERO, content, key));
    }
    sendAltered(
        context.getAllPeers(), new BatchMessage(Batch.of(history.getEpoch(), bank, entries)));
  }
}

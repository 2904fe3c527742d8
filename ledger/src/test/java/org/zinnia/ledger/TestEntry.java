package org.zinnia.ledger;

import java.util.List;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;

/**
 * An entry with the key that signs it, for a block of any version. In version 4, a gateway's
 * sequence number stands for a payment id that no other gateway's number gives.
 */
record TestEntry(int epoch, PublicKey key, EntryContent content, Horizon horizon) {
  TestEntry withHorizon(Horizon signed) {
    return new TestEntry(epoch, key, content, signed);
  }

  /** Uses the latest expiry time that a block accepts, so that only the height decides. */
  TestEntry withHorizon(long height, long blockTimeMillis) {
    return withHorizon(new Horizon(height, blockTimeMillis + Horizon.MAXIMUM_LEAD_MILLIS));
  }

  Entry toLegacyEntry() {
    byte[] message = Entry.createSignedBytes(Fixtures.CHAIN_ID, epoch, content);
    return new Entry(epoch, content, FakeVerifier.signMessage(key, message));
  }

  Group toGroup() {
    return signGroup(List.of(this));
  }

  /** Returns one group with the epoch, the gateway, the horizon and the key of the first entry. */
  static Group signGroup(List<TestEntry> entries) {
    TestEntry first = entries.getFirst();
    return Group.sign(
        Fixtures.CHAIN_ID,
        first.epoch,
        first.content.gatewayId(),
        first.horizon,
        entries.stream().map(TestEntry::toItem).toList(),
        FakeVerifier.createSigningKey(first.key));
  }

  private Group.Item toItem() {
    int gatewayIndex = Ids.getGatewayIndex(content.gatewayId());
    EntryId id = content.id();
    return new Group.Item(
        id.isSequence() ? new EntryId(gatewayIndex, id.low()) : id, content.operation());
  }
}

package org.zinnia.protocol.entry;

import java.security.MessageDigest;
import java.util.Arrays;
import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/**
 * Entries of one gateway under one signature. They execute independently, and first only in the
 * group's epoch. A group with a sequence number is one {@link Entry}, and has that entry's
 * signature.
 *
 * @param horizon that of a header that the signer has verified
 */
public record Group(
    int epoch, int gatewayId, Horizon horizon, List<Item> items, Signature signature)
    implements Encodable {
  public static final int MAXIMUM_ITEM_COUNT = 256;

  /** The encoded length of the epoch, the gateway, the horizon and the count. */
  public static final int HEADER_LENGTH = 4 + 4 + 16 + 1;

  /** The signed length after {@link #createSigningPrefix}, whatever the number of items. */
  public static final int SIGNED_FIELDS_LENGTH = HEADER_LENGTH + Item.LENGTH;

  /** One entry of a group. */
  public record Item(EntryId id, Operation operation) implements Encodable {
    public static final int LENGTH = EntryId.LENGTH + Operation.LENGTH;

    static Item read(ByteReader reader) {
      return new Item(EntryId.read(reader), Operation.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(id).write(operation);
    }
  }

  /** Throws {@link InvalidDataException} for items that no group can have. */
  public Group {
    items = List.copyOf(items);
    checkItems(horizon, items);
  }

  public static Group sign(
      Digest chainId, int epoch, int gatewayId, Horizon horizon, List<Item> items, SigningKey key) {
    checkItems(horizon, items);
    Signature signature = key.sign(createSignedBytes(chainId, epoch, gatewayId, horizon, items));
    return new Group(epoch, gatewayId, horizon, items, signature);
  }

  /** Returns the group of {@code content} alone. */
  public static Group sign(
      Digest chainId, int epoch, Horizon horizon, EntryContent content, SigningKey key) {
    return sign(chainId, epoch, content.gatewayId(), horizon, listItem(content), key);
  }

  public static Group of(Entry entry) {
    EntryContent content = entry.content();
    return new Group(
        entry.epoch(), content.gatewayId(), Horizon.ZERO, listItem(content), entry.signature());
  }

  /** Returns the bytes that precede the signed fields of a group of payment ids. */
  public static ByteWriter createSigningPrefix(Digest chainId) {
    return Domain.GROUP.createWriter().write(chainId);
  }

  public static Group read(ByteReader reader) {
    return new Group(
        reader.readInt(),
        reader.readInt(),
        new Horizon(reader.readLong(), reader.readLong()),
        reader.readElements(reader.readByte() + 1, Item::read),
        reader.readSignature());
  }

  @Override
  public void write(ByteWriter writer) {
    writeHeader(writer, epoch, gatewayId, horizon, items.size());
    items.forEach(writer::write);
    writer.writeSignature(signature);
  }

  public EntryContent getContent(int index) {
    return new EntryContent(gatewayId, items.get(index).id(), items.get(index).operation());
  }

  public byte[] createSignedBytes(Digest chainId) {
    return createSignedBytes(chainId, epoch, gatewayId, horizon, items);
  }

  /**
   * Writes the {@link Item#LENGTH} signed bytes that stand for {@code count} encoded items: the one
   * item, or the hash of several and zeros. Equal lengths let one kernel check many signatures.
   */
  static void copySignedItems(byte[] items, int start, int count, byte[] target, int offset) {
    if (count == 1) {
      System.arraycopy(items, start, target, offset, Item.LENGTH);
      return;
    }
    MessageDigest hasher = Digest.getHasher();
    hasher.update(Domain.GROUP_ITEMS.createWriter().toBuffer());
    hasher.update(items, start, count * Item.LENGTH);
    System.arraycopy(hasher.digest(), 0, target, offset, Digest.LENGTH);
    Arrays.fill(target, offset + Digest.LENGTH, offset + Item.LENGTH, (byte) 0);
  }

  static void checkSequenceGroup(int itemCount, Horizon horizon) {
    if (itemCount != 1 || !horizon.equals(Horizon.ZERO)) {
      throw new InvalidDataException(
          "a group with a sequence number has itemCount=%d and %s, expected 1 and zeros"
              .formatted(itemCount, horizon));
    }
  }

  private static void checkItems(Horizon horizon, List<Item> items) {
    if (items.isEmpty() || items.size() > MAXIMUM_ITEM_COUNT) {
      throw new InvalidDataException(
          "a group has %d entries, expected 1..%d".formatted(items.size(), MAXIMUM_ITEM_COUNT));
    }
    for (Item item : items) {
      if (item.id().isSequence()) {
        checkSequenceGroup(items.size(), horizon);
      }
    }
  }

  private static byte[] createSignedBytes(
      Digest chainId, int epoch, int gatewayId, Horizon horizon, List<Item> items) {
    Item first = items.getFirst();
    if (first.id().isSequence()) {
      return Entry.createSignedBytes(
          chainId, epoch, new EntryContent(gatewayId, first.id(), first.operation()));
    }
    ByteWriter encodedItems = new ByteWriter(items.size() * Item.LENGTH);
    items.forEach(encodedItems::write);
    byte[] signedItems = new byte[Item.LENGTH];
    copySignedItems(encodedItems.toBuffer().array(), 0, items.size(), signedItems, 0);
    ByteWriter message = createSigningPrefix(chainId);
    writeHeader(message, epoch, gatewayId, horizon, items.size());
    return message.writeBytes(signedItems).toBytes();
  }

  private static void writeHeader(
      ByteWriter writer, int epoch, int gatewayId, Horizon horizon, int itemCount) {
    writer.writeInt(epoch).writeInt(gatewayId).write(horizon).writeByte(itemCount - 1);
  }

  private static List<Item> listItem(EntryContent content) {
    return List.of(new Item(content.id(), content.operation()));
  }
}

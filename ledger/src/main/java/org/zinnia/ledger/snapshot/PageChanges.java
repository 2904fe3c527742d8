package org.zinnia.ledger.snapshot;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.state.AccountPage;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.memory.StateBytes;
import org.zinnia.protocol.receipt.AccountProof;

/**
 * Encodes how the account pages of one state differ from those of another, by ascending id. A page
 * that is new, or has other terms, is its own chunk. The others are records in <i>change
 * chunks</i>, which are no part of any state root.
 */
final class PageChanges {
  static final int CHUNK_TYPE = 7;

  /** The slot count of a page that no longer exists. */
  private static final int REMOVED = 0;

  private static final int TARGET_CHUNK_BYTES = 64 << 10;

  private final List<StateBytes> chunks = new ArrayList<>();
  private final long[] balances = new long[AccountPage.SIZE];
  private @Nullable ByteWriter openChunk;

  private PageChanges() {}

  static List<StateBytes> encodeChunks(List<AccountPage> previousPages, List<AccountPage> pages) {
    PageChanges changes = new PageChanges();
    int previousIndex = 0;
    for (AccountPage page : pages) {
      AccountPage previous = null;
      while (previous == null
          && previousIndex < previousPages.size()
          && previousPages.get(previousIndex).getFirstAccountId() <= page.getFirstAccountId()) {
        AccountPage candidate = previousPages.get(previousIndex++);
        if (candidate.getFirstAccountId() == page.getFirstAccountId()) {
          previous = candidate;
        } else {
          changes.startRecord(candidate, REMOVED);
        }
      }
      if (!page.equals(previous)) {
        changes.addPage(
            page, previous == null ? null : page.findChangedSlots(previous, changes.balances));
      }
    }
    for (AccountPage removed : previousPages.subList(previousIndex, previousPages.size())) {
      changes.startRecord(removed, REMOVED);
    }
    changes.closeChunk();
    return changes.chunks;
  }

  /**
   * Reads a record after its page's id, and changes {@code page} in place. Returns null if the page
   * is removed. Throws {@link java.nio.BufferUnderflowException} if the record is truncated.
   */
  static AccountProof.@Nullable Page applyRecord(
      ByteBuffer records, AccountProof.@Nullable Page page) {
    if (page == null) {
      throw new InvalidDataException("a change chunk names a page that does not exist");
    }
    int slotCount = records.getChar();
    for (int index = 0; index < slotCount; index++) {
      int slot = records.getChar();
      if (slot >= AccountPage.SIZE) {
        throw new InvalidDataException("a change chunk has slot=" + slot);
      }
      page.balances()[slot] = records.getLong();
    }
    return slotCount == REMOVED ? null : page;
  }

  private void addPage(AccountPage page, @Nullable BitSet changedSlots) {
    if (changedSlots == null) {
      closeChunk();
      chunks.add(new StateBytes(page.toChunk().encode()));
    } else if (!changedSlots.isEmpty()) {
      ByteWriter writer = startRecord(page, changedSlots.cardinality());
      for (int slot = -1; (slot = changedSlots.nextSetBit(slot + 1)) >= 0; ) {
        writeShort(writer, slot).writeLong(balances[slot]);
      }
    }
  }

  private ByteWriter startRecord(AccountPage page, int slotCount) {
    if (openChunk != null && openChunk.getLength() >= TARGET_CHUNK_BYTES) {
      closeChunk();
    }
    if (openChunk == null) {
      openChunk =
          new ByteWriter().writeByte(AccountProof.Page.FORMAT_VERSION).writeByte(CHUNK_TYPE);
    }
    return writeShort(openChunk.writeLong(page.getFirstAccountId()), slotCount);
  }

  private void closeChunk() {
    if (openChunk != null) {
      chunks.add(new StateBytes(openChunk.toBytes()));
      openChunk = null;
    }
  }

  private static ByteWriter writeShort(ByteWriter writer, int value) {
    return writer.writeByte(value >> Byte.SIZE).writeByte(value & 0xff);
  }
}

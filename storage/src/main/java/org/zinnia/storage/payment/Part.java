package org.zinnia.storage.payment;

/**
 * The committed blocks of a source. After a rollback, {@code range} ends before the source's keys
 * do.
 */
record Part(KeySource source, BlockRange range) {
  boolean isOfTable(MemoryTable table) {
    return source instanceof MemoryTable.Snapshot snapshot && snapshot.table().equals(table);
  }
}

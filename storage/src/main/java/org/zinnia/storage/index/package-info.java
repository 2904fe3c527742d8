/**
 * The indexes of blocks and entries.
 *
 * <p><b>Index table:</b> a B+ tree. A page is a list of (key length (1), key, value length (4),
 * value) and a checksum at its file offset. An interior entry maps a child's last key to its offset
 * (8) and length (4). The footer page holds the version (1), the root's offset and length, its
 * level (1), and the first and last key of each kind. The last 8 bytes are the footer's offset.
 * Four adjacent tables of equal span are merged into one.
 *
 * <p>A key starts with its kind (1):
 *
 * <ul>
 *   <li>Kind 0 alone. Value: optional tip id, lowest height (8), generation (4), position of the
 *       last reset (8).
 *   <li>Kind 1, then document name. Value: content.
 *   <li>Kind 2, then block id. Value: log position (8), record length (4), header, and the byte 1
 *       if the block is content-only.
 *   <li>Kind 3, then height (8). Value: block hash, generation (4).
 *   <li>Kind 4, then reset position (8), last height (8), level (1). Value: history node, or empty
 *       if unknown.
 *   <li>Kind 5, then gateway id (4), sequence number / 256 (8). Value: runs: generation (4), base
 *       height (8), count (1), then for each entry the low byte of its number and its signed height
 *       offset (2).
 *   <li>Kind 6 alone. Value: list of committed block ids whose entries a rebuild could not index.
 *   <li>Kind 7 alone. Value: list of joined spans, each a last height (8) and a reset position (8);
 *       optional replaced chain: lowest height (8), list of spans.
 *   <li>Kind 8, then gateway id (4), sequence number / 4,096 (8). Value: pointers: the file's first
 *       segment (4), last segment (4) and part (4), the page's offset (4), length (4) and checksum
 *       (4), and its lowest and highest number modulo 4,096 (2 each).
 *   <li>Kind 8 alone. Value: one pointer into each sequence file of the table.
 * </ul>
 *
 * <p>A table with kind 8 has version 2. A page of a sequence file is a list of (sequence number /
 * 256 modulo 16 (1), length (4), runs).
 *
 * <p>The generation counts rollbacks and resets. A sequence entry is current only if its height is
 * committed in the same generation. The document {@code repaired-segments} has the version (1) and
 * a sized little-endian bit set of the segments with a block that was stored again.
 */
@NullMarked
package org.zinnia.storage.index;

import org.jspecify.annotations.NullMarked;

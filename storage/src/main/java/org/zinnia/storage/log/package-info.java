/**
 * The segments of the block log.
 *
 * <p><b>Log record:</b> type (1), payload length (4), length of the segment that was durable when
 * the record was queued (4), payload checksum (4), checksum of the preceding 13 bytes (4), payload.
 * Both checksums use the record's log position. Zeros may pad a segment to a multiple of 4,096. The
 * types and their payloads are:
 *
 * <ul>
 *   <li>1, segment start: version (1), chain id
 *   <li>2, segment end: empty
 *   <li>3, block: block id, block with batches
 *   <li>4, commit: block id
 *   <li>5, rollback: height (8)
 *   <li>6, reset: block id, history frontier
 *   <li>7, backfill: block id
 *   <li>8, document: name length (4), name, content length (4), content
 *   <li>9, join the replaced chain: empty
 *   <li>10, compact block: block id, {@code CompactBlock}. It holds a content-only block, until a
 *       later record has it whole, or a replay block.
 * </ul>
 */
@NullMarked
package org.zinnia.storage.log;

import org.jspecify.annotations.NullMarked;

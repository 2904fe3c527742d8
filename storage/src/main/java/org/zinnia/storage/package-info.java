/**
 * The durable block log, its derived indexes, snapshots and signer state. See docs/storage.md.
 *
 * <p>Each package describes its byte formats. Integers are big-endian; sizes are in bytes. Protocol
 * types are encoded as in docs/formats.md. A checksum is the CRC-32C of an 8-byte position followed
 * by the data. A log position is the segment number times 2^32 plus the file offset.
 *
 * <p><b>Snapshot:</b> frames of length (4), content and checksum. The first, at position -1, holds
 * the version (1), the checkpoint certificate and the chunk count (4). Frame {@code i} after it
 * holds chunk {@code i}, at position {@code i}. A restart snapshot has a block id instead of the
 * certificate.
 *
 * <p><b>Changes:</b> the same frames, with the previous state root before the certificate. The
 * chunks before the account pages are whole, and so is a page that is new or has other terms. The
 * other changed pages are records in chunks of version 1 and type 7: first account id (8), count
 * (2), and that many of slot (2) and balance (8). Count 0 removes the page. Pages ascend by id.
 */
@NullMarked
package org.zinnia.storage;

import org.jspecify.annotations.NullMarked;

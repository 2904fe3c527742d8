/**
 * The payment index: from a bank's used ids and paid references to their log positions.
 *
 * <p><b>Run:</b> pages and a footer. Keys are sorted by namespace, which is twice the bank plus 1
 * for a reference, then by their two unsigned words and their position. A page has the namespace
 * (2), the number of keys less one (1), the byte widths {@code h} (1) and {@code p} (1), the bit
 * width {@code l} (1), the first high word (8), up to 256 keys, and a checksum. A key is its high
 * word less the first ({@code h}), its low word (8), and its height above the run's first, followed
 * by {@code l} bits of its leaf index ({@code p}). The widths are the smallest possible, and {@code
 * h} and {@code p} are at least 1. A page's checksum position is the sum of its file offset, the
 * run's first height and the first 8 bytes of its last block's hash. The footer has the version
 * (1), the first height (8), the last block id, the offsets of the first, the last and the next
 * block (8 each), the key count (8), and a checksum at its file offset.
 *
 * <p><b>Filter file:</b> the version 4 plus 8 times the {@link SummarySize reduction} (1), the
 * run's footer, the hash's secret (40), the lengths of the filter (8) and of the page list (8)
 * before that reduction, the SHA-256 of each 256 KiB of the run, and a checksum at position 0. The
 * filter and the page list follow as little-endian words, with a checksum after each 128 KiB.
 */
@NullMarked
package org.zinnia.storage.payment;

import org.jspecify.annotations.NullMarked;

/**
 * The second location of immutable files: a directory or an object store.
 *
 * <p><b>Object reference:</b> version (1), object name, object version, file length (4), the first
 * 16 bytes of each chunk's SHA-256 as sized bytes, and a checksum at position 0.
 */
@NullMarked
package org.zinnia.storage.archive;

import org.jspecify.annotations.NullMarked;

/** The durable block log, its derived indexes, snapshots and signer state. See docs/storage.md. */
@NullMarked
package org.zinnia.storage;

import org.jspecify.annotations.NullMarked;

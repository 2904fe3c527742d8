/** Log entries, their outcomes, and the flat batches that carry them. */
@NullMarked
package org.zinnia.protocol.entry;

import org.jspecify.annotations.NullMarked;

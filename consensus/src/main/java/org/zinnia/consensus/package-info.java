/** The deterministic core of a replica. It has no thread, socket, file or clock of its own. */
@NullMarked
package org.zinnia.consensus;

import org.jspecify.annotations.NullMarked;

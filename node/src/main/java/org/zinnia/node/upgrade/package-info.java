/** Staged releases, and the handover of a node from one process to the next. */
@NullMarked
package org.zinnia.node.upgrade;

import org.jspecify.annotations.NullMarked;

/** Blocks, the statements that replicas sign about them, and certificates. */
@NullMarked
package org.zinnia.protocol.chain;

import org.jspecify.annotations.NullMarked;

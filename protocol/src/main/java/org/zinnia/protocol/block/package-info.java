/** Blocks with their payloads. */
@NullMarked
package org.zinnia.protocol.block;

import org.jspecify.annotations.NullMarked;

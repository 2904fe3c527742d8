/** Canonical big-endian encoding primitives. */
@NullMarked
package org.zinnia.protocol.codec;

import org.jspecify.annotations.NullMarked;

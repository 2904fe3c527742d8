/** SHA-256 digests and RFC 9162 Merkle trees. */
@NullMarked
package org.zinnia.protocol.hash;

import org.jspecify.annotations.NullMarked;

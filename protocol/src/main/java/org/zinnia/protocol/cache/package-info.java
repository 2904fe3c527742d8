/** Memory-bounded caching of decoded values. */
@NullMarked
package org.zinnia.protocol.cache;

import org.jspecify.annotations.NullMarked;

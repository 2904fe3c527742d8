/** Durable writes and directory locks. */
@NullMarked
package org.zinnia.protocol.file;

import org.jspecify.annotations.NullMarked;

/** The segments of the block log. */
@NullMarked
package org.zinnia.storage.log;

import org.jspecify.annotations.NullMarked;

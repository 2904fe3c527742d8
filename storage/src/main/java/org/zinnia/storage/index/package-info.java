/** The indexes of blocks and entries. */
@NullMarked
package org.zinnia.storage.index;

import org.jspecify.annotations.NullMarked;

/** The format of a record. */
@NullMarked
package org.zinnia.promises.record;

import org.jspecify.annotations.NullMarked;

/** Checks a record. It uses no code of the product or the testbed. */
@NullMarked
package org.zinnia.promises.check;

import org.jspecify.annotations.NullMarked;

/** Plays whole scenarios. */
@NullMarked
package org.zinnia.testbed.run;

import org.jspecify.annotations.NullMarked;

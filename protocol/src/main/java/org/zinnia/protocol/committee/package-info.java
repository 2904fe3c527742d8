/** The genesis, the committee of each epoch, and the thresholds that follow from its size. */
@NullMarked
package org.zinnia.protocol.committee;

import org.jspecify.annotations.NullMarked;

/** The emulated wide-area network: delay, jitter, loss, bandwidth and partitions. */
@NullMarked
package org.zinnia.testbed.wan;

import org.jspecify.annotations.NullMarked;

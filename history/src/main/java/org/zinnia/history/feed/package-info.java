/** A bank's event feed, read from one replica's store without a transport, a thread or a clock. */
@NullMarked
package org.zinnia.history.feed;

import org.jspecify.annotations.NullMarked;

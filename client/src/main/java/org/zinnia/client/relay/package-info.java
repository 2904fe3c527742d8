/** The database side of the order relay and the feed relay. Not part of the API. */
@NullMarked
package org.zinnia.client.relay;

import org.jspecify.annotations.NullMarked;

/** The event loops and connections of a real process. Not part of the API. */
@NullMarked
package org.zinnia.client.transport;

import org.jspecify.annotations.NullMarked;

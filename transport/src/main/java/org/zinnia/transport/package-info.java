/**
 * The peer transport: runs the link protocol on sockets, and delivers messages to the core thread.
 */
@NullMarked
package org.zinnia.transport;

import org.jspecify.annotations.NullMarked;

/** The types through which a node configures, extends and observes its peer transport. */
@NullMarked
package org.zinnia.transport.api;

import org.jspecify.annotations.NullMarked;

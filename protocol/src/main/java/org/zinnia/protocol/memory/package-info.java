/** The division of the process's heap. Nothing in it changes a result. */
@NullMarked
package org.zinnia.protocol.memory;

import org.jspecify.annotations.NullMarked;

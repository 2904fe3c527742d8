/** A running replica: its configuration, directories, threads and wiring. */
@NullMarked
package org.zinnia.node;

import org.jspecify.annotations.NullMarked;

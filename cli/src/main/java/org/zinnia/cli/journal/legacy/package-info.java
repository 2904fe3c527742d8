/** Reads the journals and order tables of releases 0.1.0 to 0.3.0. */
@NullMarked
package org.zinnia.cli.journal.legacy;

import org.jspecify.annotations.NullMarked;

/** The commands that move a bank from the journals of versions 0.1.0 to 0.3.0 to payment ids. */
@NullMarked
package org.zinnia.cli.journal;

import org.jspecify.annotations.NullMarked;

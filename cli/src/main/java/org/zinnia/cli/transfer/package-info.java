/** The commands for accounts and transfers. */
@NullMarked
package org.zinnia.cli.transfer;

import org.jspecify.annotations.NullMarked;

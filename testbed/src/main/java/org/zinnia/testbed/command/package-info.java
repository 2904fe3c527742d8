/** The subcommands of zinnia-testbed. */
@NullMarked
package org.zinnia.testbed.command;

import org.jspecify.annotations.NullMarked;

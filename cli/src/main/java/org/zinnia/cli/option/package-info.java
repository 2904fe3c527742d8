/** Options that several commands share. */
@NullMarked
package org.zinnia.cli.option;

import org.jspecify.annotations.NullMarked;

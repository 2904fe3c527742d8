/** The inputs and checks of the set-up ceremony and of proposals. */
@NullMarked
package org.zinnia.cli.consortium;

import org.jspecify.annotations.NullMarked;

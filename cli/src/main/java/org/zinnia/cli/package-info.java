/** The zinnia command: one class for each noun. */
@NullMarked
package org.zinnia.cli;

import org.jspecify.annotations.NullMarked;

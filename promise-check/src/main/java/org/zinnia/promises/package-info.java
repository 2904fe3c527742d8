/** The command that records a run and checks the record. */
@NullMarked
package org.zinnia.promises;

import org.jspecify.annotations.NullMarked;

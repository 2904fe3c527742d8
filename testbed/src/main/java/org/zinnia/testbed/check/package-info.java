/**
 * Checks every promise against the records of a run. It uses no code of the ledger or of consensus.
 */
@NullMarked
package org.zinnia.testbed.check;

import org.jspecify.annotations.NullMarked;

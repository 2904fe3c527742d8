/** Executes and undoes entries. Internal to the ledger. */
@NullMarked
package org.zinnia.ledger.execution;

import org.jspecify.annotations.NullMarked;

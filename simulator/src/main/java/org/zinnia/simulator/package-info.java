/** A deterministic, seeded simulator that runs the production consensus and ledger code. */
@NullMarked
package org.zinnia.simulator;

import org.jspecify.annotations.NullMarked;

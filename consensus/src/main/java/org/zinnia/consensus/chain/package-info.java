/** The main chain: speculative execution, block validation, commits, rollback and reads. */
@NullMarked
package org.zinnia.consensus.chain;

import org.jspecify.annotations.NullMarked;

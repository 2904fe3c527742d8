/**
 * Pipelined two-phase consensus. The main chain and the epoch change each run one instance of it.
 */
@NullMarked
package org.zinnia.consensus.engine;

import org.jspecify.annotations.NullMarked;

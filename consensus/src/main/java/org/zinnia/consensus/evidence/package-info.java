/** Detecting conflicts and turning them into proofs. */
@NullMarked
package org.zinnia.consensus.evidence;

import org.jspecify.annotations.NullMarked;

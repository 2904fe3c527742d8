/** Proofs of misbehavior and their verifier. */
@NullMarked
package org.zinnia.protocol.evidence;

import org.jspecify.annotations.NullMarked;

/** The runs of a payment index, as a store offers them and peer messages name them. */
@NullMarked
package org.zinnia.consensus.index;

import org.jspecify.annotations.NullMarked;

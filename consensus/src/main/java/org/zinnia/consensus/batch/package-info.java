/** Unordered batches: holding, fetching, acknowledging and selecting them. */
@NullMarked
package org.zinnia.consensus.batch;

import org.jspecify.annotations.NullMarked;

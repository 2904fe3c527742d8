/**
 * Fetching and serving headers, blocks and checkpoint state. Every target comes from a certificate.
 */
@NullMarked
package org.zinnia.consensus.sync;

import org.jspecify.annotations.NullMarked;

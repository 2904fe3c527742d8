/** Submitted entries: intake, batching and receipts. */
@NullMarked
package org.zinnia.node.gateway.submit;

import org.jspecify.annotations.NullMarked;

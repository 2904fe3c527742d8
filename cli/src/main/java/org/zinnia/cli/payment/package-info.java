/** Payment files: reading, submitting and reporting. See docs/payment-files.md. */
@NullMarked
package org.zinnia.cli.payment;

import org.jspecify.annotations.NullMarked;

/** The payment index: from a bank's used ids and paid references to their log positions. */
@NullMarked
package org.zinnia.storage.payment;

import org.jspecify.annotations.NullMarked;

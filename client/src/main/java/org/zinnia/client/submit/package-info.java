/**
 * Signs and sends submissions, and follows their receipts until they are final. Not part of the
 * API.
 */
@NullMarked
package org.zinnia.client.submit;

import org.jspecify.annotations.NullMarked;

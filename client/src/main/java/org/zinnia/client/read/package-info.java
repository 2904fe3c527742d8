/**
 * Asks replicas for payments, accounts and blocks, and verifies the answers. Not part of the API.
 */
@NullMarked
package org.zinnia.client.read;

import org.jspecify.annotations.NullMarked;

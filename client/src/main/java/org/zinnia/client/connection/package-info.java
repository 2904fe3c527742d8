/**
 * Calls to replicas, the choice among them, and the verified data that clients share. Not part of
 * the API.
 */
@NullMarked
package org.zinnia.client.connection;

import org.jspecify.annotations.NullMarked;

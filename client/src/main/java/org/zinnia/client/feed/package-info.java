/** Reads, verifies and resumes the event feed. Not part of the API. */
@NullMarked
package org.zinnia.client.feed;

import org.jspecify.annotations.NullMarked;

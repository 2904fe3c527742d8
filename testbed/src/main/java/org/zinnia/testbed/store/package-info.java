/** An S3-compatible object store for tests. */
@NullMarked
package org.zinnia.testbed.store;

import org.jspecify.annotations.NullMarked;

/**
 * The process of one test replica: the production node with emulated links and, if malicious, an
 * adversary.
 */
@NullMarked
package org.zinnia.testbed.replica;

import org.jspecify.annotations.NullMarked;

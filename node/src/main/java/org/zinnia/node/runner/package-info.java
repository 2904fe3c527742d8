/** Runs the replica on its threads, disks and peer connections. */
@NullMarked
package org.zinnia.node.runner;

import org.jspecify.annotations.NullMarked;

/** What each epoch change did: its timeline, and its effect on the displaced entries. */
@NullMarked
package org.zinnia.node.incident;

import org.jspecify.annotations.NullMarked;

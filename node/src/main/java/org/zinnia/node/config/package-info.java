/** The options of {@code node.toml}. */
@NullMarked
package org.zinnia.node.config;

import org.jspecify.annotations.NullMarked;

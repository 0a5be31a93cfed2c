/** A node's settings and their sources. docs/configuration.md is the reference. */
@NullMarked
package io.pomelo.server.config;

import org.jspecify.annotations.NullMarked;

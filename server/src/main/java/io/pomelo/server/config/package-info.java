/** A node's settings and their sources. docs/operators/configuration.md is the reference. */
@NullMarked
package io.pomelo.server.config;

import org.jspecify.annotations.NullMarked;

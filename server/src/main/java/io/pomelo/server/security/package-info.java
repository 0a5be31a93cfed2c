/** TLS, authentication, authorization and the limits that protect clients from each other. */
@NullMarked
package io.pomelo.server.security;

import org.jspecify.annotations.NullMarked;

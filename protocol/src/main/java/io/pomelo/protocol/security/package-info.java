/** Credentials, their permissions and quotas, and the requests that present or change them. */
@NullMarked
package io.pomelo.protocol.security;

import org.jspecify.annotations.NullMarked;

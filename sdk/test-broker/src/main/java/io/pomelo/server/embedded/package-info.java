/** A broker for applications' tests. */
package io.pomelo.server.embedded;

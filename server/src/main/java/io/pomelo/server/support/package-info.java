/** Waiting, retrying and reporting failures. */
package io.pomelo.server.support;

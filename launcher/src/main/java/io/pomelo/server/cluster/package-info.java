/** Starts and stops the nodes of a cluster as processes of this machine. */
package io.pomelo.server.cluster;

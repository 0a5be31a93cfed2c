/** The hosts, ports and configuration files of a cluster. */
package io.pomelo.server.layout;

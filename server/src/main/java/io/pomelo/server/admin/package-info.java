/** Operations on a running cluster, through the ports of its nodes. */
package io.pomelo.server.admin;

/** What a node takes from its process or from the simulator. */
package io.pomelo.server.environment;

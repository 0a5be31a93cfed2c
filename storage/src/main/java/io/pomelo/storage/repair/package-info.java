/**
 * The interfaces through which a replica finds damage in its files and repairs it from its peers.
 */
@NullMarked
package io.pomelo.storage.repair;

import org.jspecify.annotations.NullMarked;

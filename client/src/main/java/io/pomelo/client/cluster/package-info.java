/**
 * Connections, requests, leader discovery and metadata, shared by the producers and consumers of
 * one client. Everything runs on the event loop unless it says otherwise, and no method calls a
 * callback before it has returned.
 */
@NullMarked
package io.pomelo.client.cluster;

import org.jspecify.annotations.NullMarked;

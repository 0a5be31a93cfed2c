/**
 * The controller, a replicated state machine that owns the cluster metadata. It runs on the replica
 * thread.
 */
@NullMarked
package io.pomelo.controller;

import org.jspecify.annotations.NullMarked;

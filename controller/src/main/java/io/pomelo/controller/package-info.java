/**
 * The controller, a replicated state machine that owns the cluster metadata, and the synchronizer
 * that copies the metadata into a broker group. Both run on the replica thread.
 */
@NullMarked
package io.pomelo.controller;

import org.jspecify.annotations.NullMarked;

/** The threading model and failure types that all storage packages share. */
@NullMarked
package io.pomelo.storage;

import org.jspecify.annotations.NullMarked;

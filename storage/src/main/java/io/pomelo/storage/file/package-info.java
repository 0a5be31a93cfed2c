/** The injectable file system, and small checksummed files built on it. */
@NullMarked
package io.pomelo.storage.file;

import org.jspecify.annotations.NullMarked;

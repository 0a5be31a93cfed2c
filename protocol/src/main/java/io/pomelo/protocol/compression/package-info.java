/** Compression of frames on the wire. Stored records are never compressed. */
@NullMarked
package io.pomelo.protocol.compression;

import org.jspecify.annotations.NullMarked;

/** Backups of a running cluster, and their restore. docs/formats/backup.md has the format. */
@NullMarked
package io.pomelo.server.backup;

import org.jspecify.annotations.NullMarked;

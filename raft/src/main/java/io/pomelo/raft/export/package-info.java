/** The requests with which backups and promotions read a running replica. */
@NullMarked
package io.pomelo.raft.export;

import org.jspecify.annotations.NullMarked;

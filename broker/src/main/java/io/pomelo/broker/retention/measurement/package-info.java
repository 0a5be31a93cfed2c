/** Measures a replica's files and its topics' messages. It decides and changes nothing. */
@NullMarked
package io.pomelo.broker.retention.measurement;

import org.jspecify.annotations.NullMarked;

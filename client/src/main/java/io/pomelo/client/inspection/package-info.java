/** Combines the broker groups' paged answers into results for the whole cluster. */
@NullMarked
package io.pomelo.client.inspection;

import org.jspecify.annotations.NullMarked;

/** SVG plots of benchmark reports, and the self-contained HTML page that shows them. */
@NullMarked
package io.pomelo.bench.plot;

import org.jspecify.annotations.NullMarked;

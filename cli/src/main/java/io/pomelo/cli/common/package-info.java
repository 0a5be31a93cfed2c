/** Options and output that several commands share. */
package io.pomelo.cli.common;

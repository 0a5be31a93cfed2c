/** Micrometer metrics of producers and handlers. */
package io.pomelo.micrometer;

/** The Spring Boot starter. */
package io.pomelo.spring;

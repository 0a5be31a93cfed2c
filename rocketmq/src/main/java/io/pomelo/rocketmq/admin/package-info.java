/** The requests of {@code mqadmin} and {@code DefaultMQAdminExt}. */
@NullMarked
package io.pomelo.rocketmq.admin;

import org.jspecify.annotations.NullMarked;

/** RocketMQ's group and topic settings, stored as topic attributes in the cluster's metadata. */
@NullMarked
package io.pomelo.connector.settings;

import org.jspecify.annotations.NullMarked;

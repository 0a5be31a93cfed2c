/** What the leader knows of the members of consumer groups: leases, failures and filters. */
@NullMarked
package io.pomelo.broker.consumer.membership;

import org.jspecify.annotations.NullMarked;

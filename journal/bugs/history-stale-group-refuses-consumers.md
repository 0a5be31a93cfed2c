# history-stale-group-refuses-consumers

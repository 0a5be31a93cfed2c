# history-proxy-reload-disables-failover

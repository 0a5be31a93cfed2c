# history-remove-group-cuts-off-proxy-clients

# region-add-stops-group-added-after-failover

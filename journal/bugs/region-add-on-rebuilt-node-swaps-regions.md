# region-add-on-rebuilt-node-swaps-regions

# region-remove-strands-switching-group

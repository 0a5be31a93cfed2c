# split-stalls-group-quadratically

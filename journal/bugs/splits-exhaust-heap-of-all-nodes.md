# splits-exhaust-heap-of-all-nodes

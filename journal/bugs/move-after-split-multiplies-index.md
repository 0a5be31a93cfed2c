# move-after-split-multiplies-index

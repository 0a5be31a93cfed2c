# split-stops-early-expiry

# region-rejoin-ignores-replaced-node

"""One module for each loss, with its kernels and its LossDefinition."""

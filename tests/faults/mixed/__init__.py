"""A load of competing jobs on any cluster, in which every version's gap is recomputed."""

"""The prototype of journal/packed-blocks.md.

Set PACKED_DIRECTORY to a directory with 12 GB of space, and run these modules:

    sizes       bytes per row of many layouts and dictionaries
    compare     times of the layouts and numberings beside those of the product
    speed       times of the kernels in flat.py and sequential.py, and of rewritten tiles
    full_size   times on one target worker's rows
    orders      rounds of the product's pass in the order of tiles
    rounds      rounds of the packed pass, and a check of its sums. GROUP_SIZES=8,32 delays updates
    roofline    the cost of a random access
    example     the worked example of the specification

The decoder verifies checksums, but omits the specification's bounds checks.
"""

# A high click rate discarded a warm start's weights

A warm start discarded its weights if their loss on the new rows exceeded 1.5 times the constant model's mean loss on the whole window.
An hour with twice the usual click rate did that, although the weights were the better model: 0.206, against 0.237 for the constant on
those rows and 0.136 on the window. 8 of 336 hourly refreshes of the generated raw logs restarted from zero.

The statistics of a warm start now also sum the constant model's loss on the new rows, and the limit uses the larger of the two means.
The new rows alone do not suffice: with hinge loss and no positive among them, that loss is 0.

`tests/solver/test_starting_weights.py` covers both outcomes.

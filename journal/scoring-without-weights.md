# The layout of a scored file does not depend on the weights

## Problem

For a model of headerless files, a binomial test on its weights, a model of character patterns and an estimate of the probability of a
unique row decided whether a first line was a header. The weights also selected a delimiter. One file could be accepted by one version
of a model and refused by the next. Two wrong answers remained: a header above few rows was scored, and a model without a stored delimiter split at semicolons.

## Decision

- A first line of mostly words is refused unless it has a number in a numeric column, or a cell that recurs in its column. `--no-header` states that it is a row.
- If two delimiters fit equally and the model stores neither, scoring asks for `--delimiter`.

That deletes `trained_keys.py` and three fitted constants. Measured on 100 unlabeled excerpts of 200 Criteo rows, each with and without a header:

| Columns | Rows | Headers scored, before and after | Valid files refused, before and after |
|---|---|---|---|
| 13 numeric, 26 hexadecimal | 1, 10, 100 | 0, 0 | 0, 0 |
| | 2 | 0, 0 | 1, 0 |
| 26 hexadecimal | 1 | 58, 0 | 0, 100 |
| | 2 | 1, 0 | 1, 2 |
| | 10, 100 | 0, 0 | 0, 0 |

The model had a weight at 96 of its 97 indices, so the weights gave no evidence.

**Costs.** A file of one unlabeled row of words always needs `--no-header`. A file with another delimiter than the stored one is split at the
stored one if both give the right column count and no number decides; the weights could sometimes tell. A header whose name is also a value
of its column is still scored.

## Kept: the spellings of hashing versions 1 and 2

`legacy_keys.py` still consults the weights, because these models store nothing else about a spelling. Both plain rules are worse.
Refusing every typed boolean, timestamp or fraction would stop serving programs that pass the trained types, and `predict_row` has no option
to state them. Refusing nothing would turn today's refusals of `True` for `true` into wrong predictions.

## Tests

Withdrawn with the use of weights: `test_first_row_of_unique_words_is_scored_if_the_model_has_them`, `test_trained_first_row_is_scored_despite_collisions`,
`test_trained_first_row_may_have_a_weight_of_zero`, `test_header_is_refused_despite_collisions`, `test_trained_categories_identify_the_delimiter`, and the
two cases of `test_first_row_with_new_categories_is_scored` in which no cell recurs. Five tests of other features had one line of words, and now repeat it or state `header=False`.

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
stored one if both give the right column count and no number decides; the weights could sometimes tell.

## One fitting cell is not enough

That rule accepted a first line for any one cell that recurred, and for being mostly numbers. So it scored `geo,site` above `us,site`, and
`geo,2023,2024`. Now the line must be typical of the file; docs/input.md has the rule. The other rows are the yardstick, because in a column of
user ids nothing recurs. A last row such as `Total,,3` was scored, and trained if the label was not the first column; it is now invalid.

Each cell counts 100 synthetic files with log-uniform words and log-normal counts. Each header is a worst case: its first name is the most frequent
value of its column, or it is `geo,2023,2024`.

| Columns | Rows | Headers scored, before and after | Valid files refused, before and after |
|---|---|---|---|
| 13 counts, 26 words | 1; 2; 10 to 1,000 | 0, 0 | 100, 0; 5, 0; 0, 0 |
| A word, 2 counts | 1; 2; 10 to 1,000 | 100, 13; 100, 19; 100, 0 | 0, 0; 0, 2; 0, 0 |
| 6 words | 1; 2; 10; 100 and 1,000 | 50, 0; 79, 62; 100, 67; 100, 0 | 100, 42; 47, 32; 0, 8; 0, 0 |
| 2 words | 1; 2; 10; 100 and 1,000 | 41, 0; 71, 66; 99, 99; 100, 100 | 100, 92; 77, 91; 14, 13; 0, 0 |

**The rest is undecidable.** Let `H` be a header whose names are valid cells of their columns, and `R` the rows below it. The bytes `H + R` are also the
headerless file whose first row is `H`. The options and the model are the same in both cases, and a model stores hashes, not values. So a reader
returns the same for both: if it scores the valid file, it scores the header. It can only refuse both. For the last row of the table that
means refusing every file whose first row has a frequent country and a site that occurs once, which is an ordinary file. So the contract decides: for a
model of headerless files every line is a row, `--no-label` says so, and the refusal only guards against a mistake that the file shows.
A total row without a word is a valid row for the same reason.

**Rejected:** requiring `--no-header` beside `--no-label`. It repeats the same statement, and would stop every script of release 0.3.0 that scores such files.

Three cases of tests that expected a score are the header `geo,site` above `us,site` with other words, and so needed more rows: two of
`test_first_row_without_a_label_is_scored`, and the first of `test_first_row_with_new_categories_is_scored`.

## Kept: the spellings of hashing versions 1 and 2

`legacy_keys.py` still consults the weights, because these models store nothing else about a spelling. Both plain rules are worse.
Refusing every typed boolean, timestamp or fraction would stop serving programs that pass the trained types, and `predict_row` has no option
to state them. Refusing nothing would turn today's refusals of `True` for `true` into wrong predictions.

## Tests

Withdrawn with the use of weights: `test_first_row_of_unique_words_is_scored_if_the_model_has_them`, `test_trained_first_row_is_scored_despite_collisions`,
`test_trained_first_row_may_have_a_weight_of_zero`, `test_header_is_refused_despite_collisions`, `test_trained_categories_identify_the_delimiter`, and the
two cases of `test_first_row_with_new_categories_is_scored` in which no cell recurs. Five tests of other features had one line of words, and now repeat it or state `header=False`.

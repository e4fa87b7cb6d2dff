# Releases that respect a rollback

## Problem

A rollback must hold until newer rows have been trained and have passed the gate. `run_state.py` looked for its job's id among the retained versions. That failed when the id changed (a deleted
staging model, a withdrawn file) and when retention removed the version. Its check also preceded the promotion, so an operator's rollback or another machine's run could come between them.

## Decision

`promote --if-newer` compares rows in the leader, which serializes changes. It is a new option, because no client can make its check and its promotion atomic.

- A model records `last_release`, the version of its last such promotion, and retains that version's weights and plan. Any other latest version counts as a rollback, which covers clusters that earlier releases wrote.
- A source whose rows end in an earlier interval is never released.
- After a rollback, the source also needs a partition that no compared version has. So a corrected file releases a model, as the manual said, and a deleted one does not.

## Options

| Option | Result |
|---|---|
| The script pins its last release | Pins belong to the operator, and the script could not tell its own from theirs. Not atomic |
| A file beside the logs | Not shared by machines, and lost with a container |
| A second model as a ledger | Two promotions per run, and it doubles the retained rows |
| Store the released partitions' keys in the root | 5 kB per model at 1,344 partitions, in every commit. A version number needs the plan's read only in a promotion |
| After a rollback, require a later interval | Simpler, but correcting the bad file would not release its fix |
| Compare times without a bound | One released file of a wrong clock would block releases until that date, and no command clears `last_release`. Times are capped at the version's commit |
| Without a rollback, also require new rows | A file that returns to its earlier content must release its model again, and `pipeline.sh` trains again under a new run id |

`pipeline.sh` keeps its log of runs, because two of its runs can have the same rows. A version whose plan is lost is not compared, since nothing could otherwise ever be released.

## Cost

A promotion with the option reads two plans, or up to seven after a rollback. A model can retain the weights of one more version. The root's record version is 4.

## Corrections after an independent test

A model tester undid a rollback in three more ways, and found two errors in the times.

| Case | First version | Now |
|---|---|---|
| An hour is written again in another order | Its digest was new | The unknown partitions are compared with those that they replace, by the additive feature digest, the intervals, and the sums of labels and weights. A correction that only exchanges labels therefore waits for the next hour |
| A longer window adds only older rows | They were new | Rows before all released ones do not count |
| `model delete`, then `model load` | Nothing was left to compare | The record keeps `last_release_time`. Without event times this case stays undetected |
| Local times 9 h ahead | Both were capped, so every source was newer | Only a release that is over 14 h ahead is capped |
| The resolution grows to 24 h | The interval's start went back | The source's end is compared with the release's start |

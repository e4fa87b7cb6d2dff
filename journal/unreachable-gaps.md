# Two limits that stay

**A squared-loss gap below the rounding error.** Both bounds include the worst error of a float64 sum, because a smaller reported gap could be
false. The default gap of `train` is at least ten times that error. A smaller target ends the job with its cause, its last true gap and a
gap to try. The estimators' absolute `tol` can be such a target, and they then warn.

**`--method cocoa+` with only L1.** The textbook method needs L2. To stay within the target gap it adds an L2 of the order of that gap, and
its rounds grow with the inverse. It is a baseline that no default selects, and its gaps are true.

`docs/algorithm.md` lists both.

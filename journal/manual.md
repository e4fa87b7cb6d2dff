# A manual that tests keep current

**Problem.** At 5937996 the README had 2,300 words, 78% of them known issues, and there was no tutorial, page of concepts or reference.

| Part | Decision | Rejected |
|---|---|---|
| Known issues | One page links each bug to its test. A test compares its links with the modules that have expected failures; the README keeps only lost data and wrong answers | Comparing single tests, which needs a collection of the whole suite. That was done once: all 25 test functions were on the page |
| Tutorial | A test runs its blocks in one shell, and finds each shown line in the real output, with numbers masked. It takes under 20 s on two cores | Exact output: two runs ended with the gaps 1.091e-05 and 1.093e-05, because threads and time limits affect a job |
| References | Tables from the parsers' actions, and signatures copied from the source. Python 3.11 and 3.13 wrote the same bytes | `--help` and `inspect.signature`, whose text depends on the terminal or the Python version |
| Earlier releases | Their special cases moved from four pages to one table in `docs/compatibility.md` | |

**Found by following the tutorial.**

- The progress line showed `workers 0` just before a job succeeded, because its last round has no attempt. It now keeps the previous count.
- `eval "$(dualgap cluster start ...)"` fails, because the summary precedes the `export` line on standard output. The tutorial filters it.
- The warning about integer columns appeared three times in one import. Its cache is per process. Not changed.

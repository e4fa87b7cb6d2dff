# The baseline

The journal's `baseline` is commit `76ed1a2`; clones have no such tag. It is the first that runs the
main job from files to an audited model. The packages were written separately against fixed interfaces, and the first run certified.

    dualgap generate DATA --rows 4000000 --features 50000 --partitions 400
    dualgap train DATA --workers K --l2 10/n --json

One run each, on a 32-core AMD EPYC virtual machine with a load average of 7 to 40 from other work:

| Workers | Rounds | Import | Training | Bytes sent | Audit |
|---|---|---|---|---|---|
| 1 | 23 | 14.3 s | 38.1 s | 266 MB | |
| 8 | 24 | 14.4 s | 12.7 s | 365 MB | |
| 400 | 25 | 22.5 s | 15.7 s | 862 MB | 51 s |

With 400 workers a round took about 0.5 s: pull 0.2 s, pass 0.005 s, push 0.1 s, commit 0.03 s.

# An idle leader that is cut off from the workers keeps its lease

**Found by** a model tester, on real processes.

**Symptom.** While only the leader could not reach the workers, every `train --where` and `evaluate --dataset` exited with status 4.

**Cause.** The leader compared its workers with a successor's only during a job, but these commands need workers without one.

**Fix.** An idle leader also compares them if most are silent, or a part of a scan has just failed. It steps down only for a successor that reaches more, because an idle
cluster may have stopped its workers. Probing them at all times would add calls to every import, whose congestion could end a term.

**Tests.** `test_idle_leader_steps_down_if_it_is_cut_off_from_the_workers` and `test_idle_leader_remains_if_all_workers_have_stopped` in `tests/simulation/test_step_down.py`.

**Cost.** While most listed workers are stopped, each other coordinator probes up to 16 of them once or twice a second.

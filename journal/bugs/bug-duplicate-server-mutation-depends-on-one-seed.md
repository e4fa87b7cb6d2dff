# The mutation test of a duplicate server depended on one seed

**Found by** a model's run of `tests/simulation`.

**Symptom.** After ed11d3d, `test_broken_safeguard_fails_its_scripted_test[commit_to_duplicate_server]` failed, because its mutation lost no data.

**Cause.** That commit changed submissions, and with them the simulator's traces. The test ran only seed 0. Seeds 1 to 11 all report a
violation of durability with the mutation, and all twelve pass without it.

**Fix.** The test runs seeds 0 to 3. All must pass without the mutation, and one must detect it.

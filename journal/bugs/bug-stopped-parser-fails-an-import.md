# A stopped worker's parser fails an import

**Found by** a model tester.

**Symptom.** SIGTERM to all processes of one worker, as from `systemctl stop`, ended `import --on-workers` with status 1, although another worker had the files.

**Cause.** The parser exits before its worker, which reported that as an internal error. Only unavailability moves a request to the next worker.

**Fix.** The exit of a parser is unavailability, which also covers the OOM killer.

**Tests.** `test_exit_of_a_parser_is_an_error`.

# One market stops `markets.sh`

**Found by** a model tester.

**Symptom.** A market without conversions ended the script before the later markets, in every run.

**Cause.** The loop ran under `set -e`.

**Fix.** The script names the model, continues, and exits with the status of the last failure.

**Tests.** `test_failed_market_stops_no_other`.

# The audit passed any weights in the first version of a warm start

**Found by** the independent check of release 0.2.0, with a planted defect that added 0.25 to each weight.

**Symptom.** `audit` passed that version.

**Cause.** A first version has no previous round, and the weights that it started from were not retained. The audit
compared its sparse weights with themselves, and its dense weights with a copy in the same manifest.

**Fix.** The manifests up to the first version name the source's weights, which garbage collection therefore keeps. The
audit derives the version from those, or in a cold job from the constant model. The first version of a warm start that
f43e12c stored has no such reference, so only its sums and its gap can be checked.

**Test.** `test_audit_compares_a_first_version_with_the_starting_weights` in `tests/client/models/test_audit.py`.

**Cost.** The manifest has a new field with a default. The source's weights stay on disk as long as that version does.

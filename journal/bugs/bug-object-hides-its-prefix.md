# An object with rows hid the prefix of the same name

**Found by** a model's review of the [fix for directory markers](bug-directory-marker-hides-objects.md).

**Symptom.** With the keys `day-1` and `day-1/part`, an import of `day-1` read only the first. An import of their parent read both.

**Cause.** A path was either a file or a directory, and only an empty object was checked for keys below it.

**Fix.** Each directly named object is also listed as a prefix, and both are read. If the credentials allow no listing, a non-empty object is read alone.

**Test.** `test_object_does_not_hide_the_prefix_of_its_name` in `tests/cli/test_remote_input.py`.

**Cost.** One more listing per directly named object.

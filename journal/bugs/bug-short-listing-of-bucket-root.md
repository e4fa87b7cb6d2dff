# A short listing of a whole bucket deleted a partition

**Found by** a model tester, with a mock of S3 whose listings omitted one object.

**Symptom.** `import s3://logs --replace` deleted that object's partition with status 0. Under a prefix it exited with 4.

**Cause.** The named path of a bucket ends with a slash, and `dirname` removes it. Every partition was therefore outside the named paths, and no object was requested by its name.

**Fix.** `find_relative_name` accepts a named path with a trailing slash. It costs nothing.

**Test.** `test_object_is_inside_the_root_of_its_bucket`.

# A named Azure blob is refused without the permission to list

**Found by** an independent model tester of object stores, with Azurite. f43e12c behaves alike.

**Symptom.** In an account with a flat namespace, a token that may only read gives status 2 and `AuthorizationPermissionMismatch`.
The manual required listing rights only for empty objects, and `bug-named-object-is-refused.md` wrongly claimed that for all stores.

**Cause.** With a flat namespace, pyarrow's `get_file_info` is a listing.

**Fix.** The manual was wrong, and now states the permission. The code is unchanged: the refusal names the true cause, and reading
without a status would need a fallback around the library call. There is therefore no test.

# Errors showed the query of a URI

**Found by** an independent model tester of clients, at f43e12c.

**Symptom.** The error for a killed parser contained the URI's query, which may hold a token. So did that for an unknown
scheme.

**Cause.** The first formatted the whole request, and the second quoted pyarrow.

**Fix.** Both omit the query.

**Tests.** `test_exit_of_a_parser_omits_the_query` and `test_unknown_scheme_omits_the_query`.

**Cost.** None.

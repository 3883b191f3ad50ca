# `put --replace` left a log, and a failed rescue was not repeated

**Found by** the tester of the clients, as leads.

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `put --replace` of a database replaced nothing, if the folder's had the same bytes and commits in a log. | Logs were looked at only if the bytes changed. | They are at every `--replace`. | `TestPutThatReplacesAnEqualDatabaseClearsItsLog` |
| A put failed to save the database for a log. The next one succeeded, and still saved none. | The log was noted as put, and then counted as untouched. | It is noted once its database is saved. | `TestPutRepeatsARescueThatFailed` |

A third lead was that ties do not outlast a new circle. They do, since content is carried with its sums: a pair that was astray before `init --new-circle` was set aside by the first `get` after it.

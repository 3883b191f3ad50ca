# Two requests did something other than what was asked

**Symptom.** Found by reading. `mv one two typo`, with `one` a directory, renamed it to `typo` and moved `two` inside.
A `PUT` with `Content-Range`, as a resumed upload sends, replaced the file with the fragment. Both reported success.

**Cause.** `mv` demanded a directory by adding `/` to the target, which a directory may also be renamed to. The header
was ignored.

**What let it in.** Several sources were tested only with files, and ranges only with `GET`.

**Fix and test.** `mv` adds `/.`, which only a directory that exists satisfies, and such a `PUT` gets 400.
`TestMovingSeveralNeedsADirectory` and `TestPutOfARangeIsRefused` hold it.

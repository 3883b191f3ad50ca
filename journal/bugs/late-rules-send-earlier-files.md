# Rules that come late in a copy miss its earlier files (open)

**Found by** the tester of known limits. It is what is left of [copied-project-sends-secrets](copied-project-sends-secrets.md).

**Symptom.** `tar` unpacks `.env`, then 40 MB of other files, and then the rules that cover `.env`. The other devices get it. So they do if the copy is cut short before its rules.

**Cause.** A hold ends after 32 MiB, since a cache cannot make room by dropping held files, and nothing of a held copy has a second copy. A file whose rules never come looks like one that has none.

**Not taken.** Both were weighed by reading, and not built. A larger limit only moves the line, and fills a cache. Holding the small files to the end and sending the large ones at once breaks the order of one program's changes:
a large database would arrive long before its small log. Neither helps a copy that is cut short.

**Test.** Its script.

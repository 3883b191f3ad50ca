# A file with two names, moved over a held one, is sent (open)

**Found by** the tester who checked a record of requests.

**Symptom.** While `tar` or `cp -a` copied a project, and before its rules came, a synced file with two names was moved over `p/.env`, or linked there. `.env` was synced from then on, with whatever was written to it.

**Cause.** Since [held files keep hard links whole](held-files-break-hard-links.md), such a file stays synced and takes the held one's place. Likewise a held file with two names that is moved over a synced one sends its other name too.

**Tried.** Treating every held name as an ignored one, as before, ends the script's leak, with `mv` and `ln`. But it parts or refuses hard links among files that no rule will ever cover, and so fails `TestRandomOperationsAmongHeldFiles`.
To have both, the name would have to part from the others when its rules arrive.

Doing so only where the held file is known to stay ignored (`standsForIgnored`) passes that test, but cannot help with `tar`. No test was found that told it from the present code, so it was left out.

# `get` called a file missing that was being saved

**Found by** the tester of the core.

**Symptom.** With no history, `get` of a directory failed with "history has no such version" while another device saved a file in it. So could `GET /v1/tree`.

**Cause.** A tree lists a version, and opens it later. By then it had been replaced and freed.

**Fix.** The file's current version takes its place. The device opens a file before it writes its header into a tar stream, and `get` asks for the file again, up to ten times. A SQLite database or log still fails, since a newer one may not fit the other that was already copied.

**Wrong guess.** A lease from the listing to the read. `get` fetches large files in requests of their own, after the listing has ended.

**Left.** A directory that is renamed or a file that is deleted during a `get` fails it, as it does `cp -r`.

**Test.** `TestTreeGivesAFileWhoseListedVersionIsGone`.

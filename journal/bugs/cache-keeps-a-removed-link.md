# A cache kept a hard link that its user had removed

**Found by** a sweep of the simulator, at seed 881002810.

**How it showed.** A cache gave a file that it lacked further names, while another device deleted the file. They met, and the cache went offline.
On real processes, `rm` of one name then exited 0 and the name stayed. `lockbox rm -r` and `sync --wait saved` failed. Nothing was lost.

**Cause.** Only a move keeps such a file, so a change of its names is written as an edit. An edit takes effect once its content is here or synced.
A rename or a chmod fetches that first. The removal of a name does not, since it is not the subject of its plan.

**Fix.** An edit that replaces a firm move with the same bytes of the same file is firm at once, as an echo of a firm version is: `restatesFirm`.

**Test.** `TestOfflineCacheUnlinksAFileThatOutlivedItsDeletion`, with `rm`, `rm -r` and a rename over the name. All three fail without the fix.

**Not chosen.** Fetching first would make `rm` fail offline, and for good if nobody has the bytes.

**What is left.** If the move is not firm either, because its bytes never had two copies, the removal [fetches them first](removed-link-of-half-sent-file-stays.md).

**Cost.** One look-up for each replaced version, when a change reuses bytes that are not here.

# Which known issues are limits

A model that reviewed 0.2.1's known issues found twelve that no design closes, or that break no promise. I read each script and its page under `bugs/` as the second reader, and looked for a design. They are now in [the manual](../docs/limits.md), and their scripts are gone.

| Script | What I looked for | Why it stays |
|---|---|---|
| sides-that-evict-each-other-never-agree | Anything that tells the owner's record from a thief's | There is only a time, which its author chooses. Agreement would also leave no member. |
| stale-hub-evict-drops-members | Letting an eviction spare joins that it does not cite | A thief with the phrase could then admit a device after the eviction. It would also change what a stored log means. |
| emptied-hub-obeys-revoked-admin, emptied-hub-learns-no-revocation | Waiting for the root key | That was tried, and kept out honest evictions. Certificates that expire would bound it, and not close it. |
| git-stash-sends-ignored-file | Keeping the object back | The repository would not arrive whole, and the next `gc` packs the object with the rest. |
| small-saves-fill-peers-disk | A margin that grows with the folder | The names can come after the content, and a current file is never dropped without `--cache-size`. |
| mapping-closed-first-lost-on-full-disk | Reserving room at the open | That refuses any database larger than the free space. |
| running-lone-backup-fails-export | Ignoring the record in a copied home | The copy does lack a save, and a backup that lacks a segment would pass. |
| evicted-caches-rename-returns-as-link, move-over-read-file-makes-conflict | | Keeping both is the promise. |
| first-cp-after-link-drops-fails | Falling back under the open file | The program has seen the new size, and perhaps some new bytes. |

## The lab's false leak

The lab reported that an evicted device could read later writes, when a member appended to files while it refilled an empty disk. The product was right.
The lab lists a save's new chunk keys by leaving out those of the version that it replaces, and it skipped that version unless it was marked as here. One that was fetched for the append is not yet marked, so its unchanged piece counted as new.
It now reads that version in any case. If it cannot, more keys count as new, so the check errs only towards an alarm. The workload failed before and passes after.

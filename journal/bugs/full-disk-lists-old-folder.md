# A device that starts on a full disk lists the folder as it was (open)

**Found by** the tester of the core. It is what [the fix for single names](full-disk-start-denies-synced.md) left.

**Cause.** The others' headers do not fit, and a listing is made from those that are here. Members can be asked what they have at one name, but not which names a directory has.

**Considered, and not built.** Each takes away the listing that the user needs in order to make room, or only moves the limit.

| Way | Why not |
|---|---|
| Refuse every listing while a member in reach has headers that do not fit | One remote save would stop `ls`, `du`, `rm -r` and file managers in the whole mount. |
| Give the old entries, and then an error | Programs that read a directory to its end before they act get nothing, as above. |
| Ask members for a digest of the directory | It still refuses the directories that have changed, often the top one. 0.2.0 cannot answer, and the digest of a large directory is a long hold of the lock. |
| Store the headers in the reserve | It holds a few hundred at most, and then no deletion fits. |

**Script.** `test/known/testdata/full-disk-lists-old-folder.py`.

**Closed** by [the root record](../root-record.md). Go tests have replaced the script.

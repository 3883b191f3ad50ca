# A part of a file is not the file

The later state that this page describes has been deleted: see [a name has one meaning](unfinished-files.md). The mark stays.

## The problem

[A file that stays open](open-files.md) and only grows is saved every few seconds, so that a log syncs. A ten-second copy of a video is such a file too.
A version with one copy takes effect only with all its content. So a desktop with 80 MB free took each state that fitted, never the last, and `get` exited 0 with 55 of 120 MB.
The same happened when the whole file did not fit the depot, and when the whole was synced elsewhere and a part stood in as "the last whole version".

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Save no new file until it is closed | A new log would never sync, and only its name could tell it from a copy. |
| Refuse any version that a waiting one replaces | It ends the promise that going offline halfway through an update costs no file. |
| Have the reader wait for the later state | That never takes effect on a disk that is too small, though the manual says that such a file can be read. |
| Mark the later version as continuing the earlier | The one that says so may be a bare header by then. |
| Save once more at the close, to clear the mark | A log that has been idle for a day would then undo another device's deletion. |
| Mark the part, and show readers the latest known state in its place | Chosen. |

## The rule

The mount marks a version that it makes unasked, by its timer, a `sync` or a stop, of a file that is new or has been appended to. A program's own `fsync` or `close` says that the file is whole, as it does for a rewrite.
The mark is a tagged field, so 0.3.1 ignores it, and it holds the content's sum, so no later content inherits it.

A database that SQLite has open is never marked, since each version is a commit. My first version marked it, because its own bytes had no change but appends, and a test of lost writers then found it unreadable.

While nothing later is known, a part is the file: it may be a log. Once a later header is here, listings and readers get that version, as they would any file that is not on this disk.
It is read from whoever has it, or fails with the holder's name. That is one place, `replica/later.go`, under the mount, `get`, the API and the page.

| Case | What a reader gets |
|---|---|
| The later state follows another file that is on its way | It waits for both. |
| It follows one that cannot come | An error, since it would overtake that. |
| It has been given up | The part, which is all that is left. |
| Its author has been evicted | An error, until every member has denied having it. Then the part. |
| `export` | The part, since that saves what it can. It names the file, and fails. |
| A file in a unit | The last whole state of the unit, as before. |

## An evicted author

At first its later state counted as lost if nobody was known to hold it. So `cat` gave 64 KB of 1.3 MB while a member that was off had the rest.
Now the members are asked, face to face or by notes in the depot, as for an evicted device's new files (`catchup/rests.go`). With no other member the part is given at once.

| Option | Why not |
|---|---|
| Waive the later state once all have denied it | By reading: a waiver frees what follows the save, which may be the deletion of the original of the copy. |
| Keep a set of such states for good | It needs a new field in the record of catching up. |
| Keep each member's denial, which that record has room for | Chosen. Nothing is written to the folder, so `recover` takes the rest as before. |

My first version put the state in the question only while it reviewed losses. Nothing began that review on a device that met only the depot, so the part stayed unreadable there.

The denials lapse when the members change, when the index is rebuilt, and at a start that finds other checkpoints than they were kept under. The part is then unreadable until each member has answered again.
A rest that only the depot has does not count once all have denied it: the part is given until `recover` is run.

## Cost

19 bytes in each such version. A log whose latest header has come without its content cannot be read until a holder is in reach, except from history.
A file whose program paused for seconds before closing it keeps the mark, so it does not stand in for its next edit. Versions that 0.3.1 has written have no mark.

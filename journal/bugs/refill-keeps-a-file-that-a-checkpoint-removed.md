# A refill keeps a file that a checkpoint has removed

**Cannot be fixed from what is stored.** Found by the simulator (8600004891). A model that did not write the proof has read it, and agrees.

**Symptom.** M moves a directory while it is apart. T deletes a file in it, and D later deletes the directory. When they meet, the move outlives the deletion, and the file is back in the moved directory.
It has the bytes that M had when it moved it. Nothing is lost or replaced.

**When.** The strike has left the others' history, which takes at least a day, or a purge or a full disk. A checkpoint has then forgotten its header, which takes 2,048 needless headers. M has been away throughout.

## Proof

Take two histories. In both, T and D each write one strike, a checkpoint forgets both, and D then deletes the directory. Another file `g`, outside it, is deleted too.

| | T's strike | D's strike | The moved directory |
|---|---|---|---|
| X | `d/f` | `g` | should lack `f` |
| Y | `g` | `d/f`, as a part of emptying `d` | must have `f`: a move outlives a deletion, and `rm -r` goes file by file |

A checkpoint has a frontier and the set of live versions. Those are equal in X and Y, but for hashes of headers that nobody has any more. So are the later headers, and all that each device has stored.
Any rule therefore gives one answer for both. If it leaves `f` out, then in Y the only device that still has the file drops it from a directory that its user has just moved. So it must keep `f`.

## What would narrow it

| Option | Why not |
|---|---|
| Compare the times of the checkpoint and of the deletion | A guess: a directory can be emptied on one day and removed on another. A wrong one loses the file. |
| Forget no header that leads from a version which an absent member lists to its deletion | Every save of such a file would be pinned until then, since a header names only what it replaces. |
| Have a checkpoint say who deleted each such version | It needs a new format, and would still rest on that member's last report, which may lack versions that it has. |

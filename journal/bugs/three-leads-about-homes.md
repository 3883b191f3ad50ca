# Three leads about homes that needed no change

**Found by** the testers of the later fixes. Each was played on real processes.

| Lead | What happens | Why it stays |
|---|---|---|
| A device that has lost its store cannot start on a full disk. | With no byte free, `up` fails with "no space left on device". With 4 kB it starts, says `catching-up`, and refuses reads. With room it refills. | It has nothing to serve and nothing to delete, and its reserve went with the store. If it ran, it could not record an eviction. |
| A leaver tells only one member before it destroys its key. | It waits for every member that is online, for 200 ms after the first. Both had the record when they were killed straight afterwards, and a third got it from them. | If every holder of the record loses its disk, the leaver is an absent member, and can be evicted. The key that it destroys opens no file. |
| An unsynced `chmod` is dropped on joining again. | The file keeps the circle's mode. | What comes back from an earlier tenure replaces nothing, since a thief may have made it. Bytes and names can stand beside the circle's, and a mode cannot. |

# A returning member never recognised a newcomer on a slow link, and so never heard of an eviction

**Found by** the tester of connections.

**Symptom.** At 64 kbit/s, a member that had missed a join and an eviction cut each session with the newcomer after 2 s, and went on giving the lost laptop new files.

**Cause.** A session with a non-member had a fixed 2 s, and the newcomer must send its whole log in one frame. Besides, such a session was cleared for file data that it could not
carry, so the hold of a device that is alone reset it every 2 s.

**Fix.** It now ends when its link has been idle for 2 s, and at the latest after 16 frames or ten minutes. The mesh's own 10 s wait for an idle link too. Only members' sessions are cleared.
The same rule lets an evicted device on a slow link learn of its eviction.

**Wrong guess.** The first version called a link busy while part of a frame had arrived. It passed when the script looked every 3 s, and took 6 to 70 s when it looked four times a
second. I blamed pings, and [those were a fault too](dials-choke-a-slow-link.md). But the newcomer's log showed each session cut after 3.3 s: its first packet had been lost, so no byte of the frame
could be read while the rest kept coming. Counting packets gave 6 s in six runs of six, with less code.

**Cost.** A session with a non-member lasts 4 s where it lasted 2. A stranger that keeps talking can hold one of 16 places for ten minutes, and the oldest gives way to a new one.

**Test.** `TestANewcomerOnASlowLinkBringsAnEviction`, on a narrow link and under an upload limit. Its third case, a long link, passed before too.

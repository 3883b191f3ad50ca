# A lost file was in no listing

**Found by** the simulator: seed 400384971 on 0d030d6, which loses seven disks.

**Symptom.** A synced file was gone, and `sync` succeeded.

**Cause.** A checkpoint had the first version as dead and the second as firm. Of the second only the header was left, since a third had been synced. The third's content and marks were then lost, so it was waived. The first was retired, the second had no name, and the third never took effect.

**Fix.** A firm version is let go only under a firm successor. So once every member has said that it lacks both, the successor is marked again, unless it would hide something. The file is then listed as lost, `sync` names it, and its history can be restored.

**Rejected.** Bringing back the first version would serve, with no word, what two synced saves had replaced.

**Test.** `TestFileWhoseLastTwoVersionsAreLostIsListedAsLost`. At first the second version came back in it, from a segment that had yet to be rewritten. The seed passes on its commit with the fix.

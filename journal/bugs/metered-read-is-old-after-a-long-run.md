# A metered device served old files after a long run of saves

**Found by** a model testing [the wait for changes](metered-get-is-old-after-a-pause.md).

**Symptom.** A script rewrote 400 files of a bundle. A metered device that read them all got the old bytes for 250, with their author in reach.

**Cause.** A change takes effect after those that it follows. A reader demanded only the nearest of them, and gave up when those had come.

**Fix.** It then demands the rest.

**Cost.** On a metered link, reading one file can fetch all that its program saved before it.

**Test.** `TestAMeteredReaderFetchesAllThatAnEditFollows`.

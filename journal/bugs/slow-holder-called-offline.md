# A read said that nobody had a file, while its holder was sending it

**Found by** the tester of connections.

**Symptom.** At 128 kbit/s, or under `--download-limit 20KB`, `get` of a file that a cache lacked failed part of the way through with "no member in reach has it".

**Cause.** A source was given up on after 15 s without a whole frame of answers, and one such frame can be 384 kB.

**Fix.** The link counts the bytes of frames over 16 KiB as they arrive, and the 15 s run from when that count last grew. Smaller frames do not count, or the heartbeats and
reports of a peer that answers nothing would keep a read waiting for ever.

**Cost.** A peer that stops part of the way through a frame is given up on after 15 to 30 s, since the count is read only when a deadline comes.

**Tests.** `TestADemandLastsWhileItsAnswerArrives` and `TestALongUrgentFrameIsReadAtTheLimitAndShowsItsProgress`.

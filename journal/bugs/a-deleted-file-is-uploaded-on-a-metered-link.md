# A deleted file was uploaded on a metered link

**Symptom.** A metered laptop copied in 60 MB by mistake and deleted it two seconds later. It uploaded the other 56 MB all the same.

**Cause.** The desktop fetched it for its history. A device knew not to fetch history over its own metered link, and took no heed of a peer's.

**Fix.** A metered peer is asked for no history. That comes once its link is not metered.

**Test.** `TestAMeteredDeviceIsAskedForNoHistory`.

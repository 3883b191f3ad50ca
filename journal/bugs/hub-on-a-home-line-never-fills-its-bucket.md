# A hub on a home line never filled its bucket

**Symptom.** With an uplink of 5 Mbit/s and 270 MB to move, a hub sent 335 MB in ten minutes, and the bucket had nothing.

**Cause.** Four packs of 64 MiB shared the line, and each had five minutes.

**Fix.** An upload is given up only after five minutes in which the store takes no byte. Uploads also start one at a time, and each that arrives allows one more, up to four.
So the first pack frees the hub's disk after a quarter of the time.

**Tests.** `TestSlowUploadsEndAndTheFirstHasTheLineToItself`, `TestAnUploadThatStandsStillIsGivenUp`.

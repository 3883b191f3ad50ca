# A size of 0,5GB was read as 5 GB

**Symptom.** Found by the tester who played reports about other tools. `--cache-size 0,5GB` gave ten times the room. The limits and
`--history-size` have the same parser.

**Cause.** go-humanize drops commas.

**Fix.** A size with a comma is refused. Neither reading is safe, since `1,000kB` means one thing in English and another in German.

**Test.** `TestSizeWithACommaIsRefused`.

**Cost.** A script that writes `1,000kB` must drop the comma.

# `verify` said nothing of a damaged table of wraps

**Symptom.** Found by a model that tested the fixes to 0.3.0. After a flipped bit near the start of a segment, `verify` said "0 damaged".

**Cause.** The table stands twice, so no version was harmed, and `verify` counts versions. It did have the segment rewritten, at each of five offsets that we tried. But the owner of a failing disk got no sign.

**Fix.** It says that a record was damaged, and `--json` has `flawed`. The counts stay those of versions, since the torn end that a power cut leaves looks the same, and is no loss.

**Test.** `TestVerifyTellsOfADamagedTable`.

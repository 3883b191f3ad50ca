# `verify` fails on a sound unit

**Open.** Found by a model's [last outside check of 0.3.1](../outside-check.md#release-031).

**Symptom.** After work by turns on nested units, and a kill, `verify` named a unit on one device. Both had the same files. It showed in about half of that check's replays, and in one of three runs of the script here.

**Cause.** Not traced. No fix was tried.

**Test.** [A known script](../../test/known/testdata/verify-fails-on-sound-unit.py), which is expected to fail.

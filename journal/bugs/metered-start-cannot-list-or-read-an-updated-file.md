# A metered device could never read a file that was updated while it was off

**Symptom.** Found by a model testing the depot of 0.3.0. The file and its directory gave `EAGAIN` for good.

**Cause.** The old version was refused until the new one came, and on a metered link only a successful open asked for that.

**Fix.** [The reader asks for it](collecting-device-refuses-listings.md), and waits.

**Test.** `TestEveryReaderFetchesAnEditThatIsOnItsWay`.

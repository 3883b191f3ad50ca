# A rescue left unsaid what it had not done

**Found by** models testing 0.4.0, with two scripts and a browser.

**Symptom.** After a rescue was killed, `status` advised going on with an empty folder. Where the hubs had no depots, it failed at every try and never said that a thief had the phrase.
The page said "is ready" with no date and no way to run it again, and called a deposited file lost ten seconds before it came.

**Cause.** Nothing on the disk said that a rescue had begun. The warning about the phrase was printed only on success. The page was given cautions only in some cases, and one of them before the depot had been asked.

**Fix.** `identity/rescuing` stays until the rescue ends, and `status` meanwhile says to run it again. Hubs with no depot are named, and count as having no inventory. The phrase's warning follows any failure.
The page always has the date and a link, can say "all of its work", and leaves missing saves to `status`, which asks the depot first.

**Test.** `TestADeviceKnowsThatItsRescueWasCutShort`, and in a browser `TestARescueThatWasGivenTooEarlyATimeSaysSoAndIsRunAgain`.

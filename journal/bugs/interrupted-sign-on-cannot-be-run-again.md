# A sign-on that was cut short before it showed the phrase could not be run again

**Found by** a model testing 0.4.0.

**Symptom.** With one hub silent, the home was a member for 7 s before the phrase was shown. If the terminal closed then, the advice was `--new-circle`, and that was refused because of the circle whose phrase nobody had.

**Cause.** The home threw away its retraction as it took the keys.

**Fix.** A new home keeps the retraction until its first start, and `--new-circle --org` sends it. Showing the phrase sooner would only narrow the gap, and do nothing for output on a full disk. A home that may have files is never retracted: under the hub policy that erases its share, and the new founding may still fail.

**Left.** A home that brought files from an earlier circle still needs `phrase --forgotten`.

**Test.** `TestALaptopThatHasNeverStartedCanSignOnAfresh`.

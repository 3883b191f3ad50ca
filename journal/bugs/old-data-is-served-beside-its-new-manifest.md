# Old data is served beside its new manifest

**Open.** Found by a model testing 0.3.0 and its fixes. A device that goes offline during a download can serve a program's later file beside the old version of its earlier one.

**Harm.** WRONG, in plain use: three devices, and one that goes out of reach during a download. Its programs read a later file beside the old bytes of an earlier one, with no error, until a holder is back. Found by the checker under delay and loss (seed 601).

**Cause (read; the control has no third device).** saves that are firm on two other members take effect here without their content. The small one is fetched first. replica/earlier.go `Earlier` then serves the large one's last whole version. It checks `Accompanied` and `InRepository`, but not whether a shown version follows the absent one.

**How often.** 3 of 3. Controls pass, 2 of 2.

**Test.** [Its script](../../test/known/testdata/old-data-is-served-beside-its-new-manifest.py) is expected to fail.

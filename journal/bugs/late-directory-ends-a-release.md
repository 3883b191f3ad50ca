# A directory's server that was late ended a release

**Found by** a model testing [an earlier fix](second-offboard-leaves-a-release.md), which caused it. No published version has it.

**Symptom.** A leaver was due when `admin serve` stopped. An admin offboarded her, and released her laptop. The server came back and offboarded her again, so the laptop stayed shut.

**Cause.** The server picks who is due before it hears from the hubs. It then passes over whoever is offboarded already, and someone with a later release no longer counted as that.

**Fix.** The server passes over everyone whose enrolments an offboarding covers. Only an admin's command offboards them again.

**Left.** An admin who approves a request from before the release ends it too, with no warning, and must give it again.

**Test.** `TestADirectoryThatIsLateEndsNoRelease`.

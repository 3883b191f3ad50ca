# A device that joined again lost a file which it had been serving

**Found by** the simulator: seed 7600004101 at de8bb129. A model traced it.

**Symptom.** A file was deleted and written anew, as git and tar save. A metered device had only the header of the new one, and served the old bytes in its place. The author was evicted, and the device joined again, by a member that had seen none of this. The file was then in neither the folder nor history.

**Cause.** A device that joins again brings back a file's last whole version, if the current one never came. It looked only among the versions of the same file, and these bytes were another's.

**Fix.** It also brings back the version that stood in, if the circle has had neither that nor the new one.

**Not covered.** A file in a unit, where nothing stands in.

**Test.** `TestTheForerunnerOfAnAbsentFileComesBackWithItsDevice`.

# Releases before 0.2.0 found a circle under `--min-version`

**Found by** a model testing the admins' tools of 0.3.0. **A limit.**

**Symptom.** With the hubs in reach and `--min-version 0.3.0`, releases 0.1.0 and 0.1.1 found a circle. Release 0.2.0 is refused.

**Cause.** Founding needs only the enrolment file. Later releases first ask the keepers for the policy, and that is where the version is checked. These ask nothing, as any release does that is offline.

**Why it stays.** The circle exists before a hub hears of it. A hub could only refuse its log, and then no admin could list or evict its devices, which is worse. They show in `admin devices --outdated`. The manual now says so.

**A second reader**, a model that had written none of this, accepts it by reading for enrolment files written before the rule: neither the file nor the old program can be changed. For later files it is a choice, and no true limit. Under `--min-version`, `admin enrol` could write a form that those releases cannot read. That is a new format, against a fault that loses nothing and that admins can see.

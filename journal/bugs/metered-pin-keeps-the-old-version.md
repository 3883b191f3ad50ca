# A pin on a metered link kept the old version

**Symptom.** Found by a model testing the core of 0.3.0. `pin` succeeded beside a member with a newer edit, and offline the laptop read the old one.

**Cause.** The pin asked and waited only for what showed, and an edit with one copy shows only once it is here.

**Fix.** A pin also has the waiting edits of its files fetched, with what they follow, and returns once none is on its way.

**Test.** `TestAPinOnAMeteredLinkFetchesEditsAndLaterSaves`.

# A leaver who was enrolled under a freed name went on unlocking

**Symptom.** Found by the model that tested [the fix for newcomers](leaver-takes-newcomer-along.md), which caused it. Ann was renamed, and then enrolled from an earlier staff list. Her deactivation locked nothing.

**Cause.** A freed name left her record, and so belonged to nobody.

**Fix.** It stays there, marked, until the directory gives it to someone. It is suspended with her, and is listed as `unplanned` for an admin to settle. [The decision](../whose-a-name-is.md).

**Test.** `TestAFreedNameThatNobodyHasClaimedIsSuspendedAndNotOffboarded`.

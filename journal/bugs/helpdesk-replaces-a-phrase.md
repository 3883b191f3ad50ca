# A helpdesk's key could take over a circle

**Found by** reading, before 0.4.0. No released program signs such a record, so it takes an altered one.

**Symptom.** With a helpdesk's key and an unlocked member, a thief could approve a new phrase and deliver it by that member.

**Cause.** Only hubs enforced roles. The log took a helpdesk for an admin, so as to agree with 0.2.1.

**Fix.** A change of phrase is valid only under an admin's certificate. No honest log has another: roles came with 0.3.0, which refuses to sign one, and whose hubs refuse earlier admins.

The plan had been to enforce that only after a standby's join, which shuts out old releases. But a record is judged by its own past, and a thief can cite the log from before that join.

**Cost.** A member of 0.4.0 still takes such a record, and then cannot sync with upgraded ones, which keep the owner's phrase.

**Test.** `TestOnlyAnAdminsKeyReplacesAPhrase`.

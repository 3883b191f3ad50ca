# With the server down, reinstating a renamed person left her locked

**Symptom.** Found by a model testing the operator's tools of 0.3.0. `admin reinstate` of her present name exited 0, and her laptop, enrolled under the earlier one, did not unlock.

**Cause.** Only the running server carried a reinstatement to a person's other names.

**Fix.** The command does so itself, from the register. It leaves out a name that has been offboarded, which may be someone else's by now.

**Test.** `TestReinstatingOneNameReinstatesThePerson`.

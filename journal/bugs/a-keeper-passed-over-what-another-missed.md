# A keeper passed over what another missed

**Found by** a model, in the output of `hubs-remove-lets-missed-deposits-go`, where the new hub said ready with 0 bytes.

**Symptom.** A new or emptied keeper told members that the depot had nothing, while another keeper listed deposits whose bytes its store was missing for a while.

**Cause.** A visit skipped damaged parcels, and counted as having taken all.

**Fix.** Such a visit ends with the code for missing bytes. After two in a row, listings are short and polls say so.

**Cost.** If the bytes are truly lost, that lasts until the other keeper gives them up after a week, and a keeper that starts meanwhile says 503.

**Test.** `TestAKeeperSaysThatAnotherMissesWhatItLacks`.

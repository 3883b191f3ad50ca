# Three commands did not exit 3 without a hub

**Symptom.** Found by the tester of hubs. With one hub down, `refill` exited 1, and `hubs add` and `release` 0.

**Cause.** Each had its own handling of absent hubs.

**Fix.** They return the same errors as the rest.

**Test.** `TestARefillNamesTheHubThatItLacks` and `TestCommandsNameTheHubThatTheyLack`.

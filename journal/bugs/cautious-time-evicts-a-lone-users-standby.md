# A cautious `admin evict --since` ended a lone user's circle

**Symptom.** The helpdesk gave a time from before the laptop had made its standby. That went with the laptop, and with it the only way to the user's files.

**Cause.** Whatever a lost device has admitted since is taken for a thief's. No warning said what a last standby holds.

**Fix.** If neither a member nor another standby would stay, the standby is spared, and the warning gives both ways on. The device and its other keys still go, since refusing would delay an eviction.

**Test.** `TestEveryRouteIsAsDescribed`, in `rescues_test.go`.

# A change of hubs takes most of a minute

**Symptom.** With eight hubs in three regions, each `admin hubs site` took 46 s, even with no device. That was six idle minutes in each setup of the lab.

**Cause.** A change of hubs moves shares before and after, and since rescues are on by default every organisation has them. It asked for each of 256 shelves, eight at a time, and of one hub after another.

**Fix.** It asks the hubs together, and for 32 shelves at a time. The change takes 6 s.

**Test.** `TestAChangeOfHubsTakesFewRoundTrips`, in `fleet/admin`, which counted 351.

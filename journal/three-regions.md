# Playing the target

## The questions

`three-regions.json` is 120,000 circles and 380,000 devices. One machine of 32 cores played 0.5% of it, and passed. At 3% it got through the load, but
other work then starved it, and it never settled. That left three questions which need more machines:

1. Do hubs and depots hold the whole load across regions, through its three faults, and does the share of saves that are there hold?
2. At 3%, devices kept attaching again after the load, and `recover` said 11,000 times that no depot was in reach. Was that the product or the crowded machine?
3. Were the saves of 7.6 s after a site's return, in the last run of the old fleet, the product's or the rig's?

The plan is a tenth of the target first, on 42 cores, and the whole only if that settles. These machines allow a process 20,000 open files, so the whole needs more and smaller hubs than the workload's eight.

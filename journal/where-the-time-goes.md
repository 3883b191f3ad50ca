# Where the time goes

## The question

Before any speed work: when the fleet does its main job through its three faults, are the machines busy, is it a tail, or do they wait? `three-regions.json` at a tenth is 38,000 devices.
It collapsed at 1,600 devices a core, and one machine of 32 cores has not played more than 3% of it. So this asks 48 cores for the devices, and a machine for each of the eight hubs, so that their time can be told apart.

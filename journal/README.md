# The journal

Why Lockbox is built as it is. Each page has a problem, the options, what was measured and what went wrong. Figures here
are those of the day; [the manual](../docs/architecture.md) describes the product as it stands.

| Topic | Pages |
|---|---|
| Membership | [The rule for forked logs](membership-rule.md), [invites and a home's keys](invites.md), [rewrapping](rewrapping.md), [short pauses](pauses.md) |
| Files | [The causal log](causal-log.md), [checkpoints](checkpoints.md), [only a synced save retires another](firm.md), which replaced [giving up a save](giving-up.md), [the order of an import](imports-in-order.md), [saying a version again](echoes.md), [files with ids](file-identity.md), [taking the replica apart](taking-the-replica-apart.md), [the index](index-on-disk.md), [the first model of versions](version-model.md), [history and undo](history.md), [when to say "safe"](verdict.md), [saving by rename](saving-by-rename.md), [ignored files](ignored-files.md) and [why that is a fact](ignored-is-a-fact.md), [chunks](chunks.md), [small edits and compression](small-edits.md), [the envelope](envelope.md), [the store](store.md), [files on demand](on-demand.md), [dropping a copy](dropping.md), [what a cache keeps](caches-and-pins.md), [the last whole version](keeping.md), [migrating format 1](migration.md), [upgrading](upgrading.md), [what the fixes cost](cost-of-the-fixes.md) |
| Format 4 | [The break](format-4.md), [the structure](structure.md), [databases](databases.md), [units](units.md) and [their faults](units-under-faults.md), [young files](young-files.md), [local links](local-links.md), [stale saves](stale-saves.md), [what was meant](what-was-meant.md), [the root record](root-record.md), [hubs ask for proof](hubs-ask-for-proof.md), [the mount's core](mount-core.md), [the phrase in a process](phrase-in-a-process.md), [the recovery key](recovery-key.md), [names and far relays](finding-the-way.md), [limits](limits.md), [retired cases](retired-cases.md), [drafting every write](every-write-is-drafted.md) |
| The depot | [Its model](depot-model.md), [on a device](depot-device.md), [reports](depot-reports.md), [answers by note](answers-by-note.md), [a hub's storage](depot-storage.md), [between keepers](depot-keepers.md), [what users see](depot-for-users.md), [the personal hub](personal-hub.md), [in the simulator](depot-simulated.md), [days in the lab](days-in-the-lab.md), [from outside](depot-outside.md), [as a user](depot-as-a-user.md), [parcels that stayed](parcels-that-stayed.md), [fills on real processes](fills-on-real-processes.md) |
| Regions | [Sites](sites.md), [the nearest hub](nearest-hub.md), [an admin's questions](admin-questions.md), [admitting a storm](hub-admission.md), [playing the target](three-regions.md) |
| Syncing | [One scheduler](one-scheduler.md), [coming back](coming-back.md), [the last slow saves](slow-saves.md), [who gets a save first](sending-a-save.md), [finding what a peer lacks](catching-up.md), [bulk beside urgent data](bulk-lane.md) |
| Speed | [The baseline](baseline.md), [large files](large-files.md), [small saves and small files](small-saves.md), [the one lock](one-lock.md), [the rooflines](rooflines.md), [a million files](a-million-files.md), [bounding the lock](bounded-holds.md), [the figures of 0.1](figures-of-0.1.md), [what was slower than 0.1.1](slower-than-0.1.1.md) |
| Connections | [The transport](transport.md), [congestion control](congestion.md) and [the model before it](path-model.md), [stalled sessions](stalls.md), [NATs and proxies](nats.md), [sessions and dead links](sessions.md), [LAN discovery](lan-discovery.md), [the relay](relay.md) |
| Organisations | [Roles](roles.md), [the API](admin-api.md), [the feed](feed.md), [sign-on](sign-on.md), [the directory](directory.md), [names and people](names-and-people.md), [fleet policy](fleet-policy.md), [rotating the root key](root-rotation.md). [Hubs without consensus](hubs-without-consensus.md), [keepers and blackouts](keepers.md), [asking before talking](asking-first.md), [reconnect storms](hub-storms.md), [the hub's store](hub-store.md), [locking](locking.md) and [keys in free blocks](free-blocks.md), [staff lists](staff-lists.md), [the register](register.md) |
| Interfaces | [The mount](mount.md) and [its speed](mount-speed.md), [notices](notices.md), [hearing `syncfs`](hearing-syncfs.md), [files that stay open](open-files.md), [their memory](open-files-memory.md), [directories' times](directory-times.md), [a command's paths](paths-in-the-mount.md), [links and inode numbers](mount-identity.md), [watchers, desktops and sleep](watchers.md), [moving trees](moving-trees.md) and [putting them back](putting-back.md), [the API's limits](api-limits.md), [what a write answers](waiting.md), [the web pages](web-pages.md), [start-up and memory](footprint.md), [the service, manual page and completions](command-plumbing.md), [the launcher](the-launcher.md), [pausing and metered links](pausing.md), [Windows](windows.md) and [its folder](windows-mount.md), [one view of names](view-of-names.md) |
| Mending 0.3.0 | [Units' seals](unit-seals.md), [taking a unit back](taking-a-unit-back.md), [units in local copies](units-in-local-copies.md), [verdicts](verdicts.md), [one source for each](one-verdict.md), [deposits rehearsed](deposits-rehearsed.md), [simulating units with a depot](simulating-units-with-a-depot.md), [an old circle's notes](sketched-notes.md), [what a depot misses](depot-missed.md), [how it empties](depot-empties.md), [waiting for members](waiting-for-members.md), [where a log ends](where-a-log-ends.md), [locks that last](locks-that-last.md), [a hub's readiness](hub-readiness.md), [changing hubs](changing-hubs.md), [uninformed hubs](uninformed-hubs.md), [rows and titles](people-in-lists.md), [whose a name is](whose-a-name-is.md), [the faults that it admitted](admitted.md) |
| Ending the losses by cause | [The stand-in](stand-in.md), [waking](waking.md), [parts of files](parts.md), [sync and the keepers](sync-and-keepers.md), [history's floor](history-floor.md), [incomplete units](incomplete-units.md), [a refill by any device](refill-by-any-device.md), [late undos](late-undos.md), [what is at stake](stakes.md), [names after a blackout](names-after-a-blackout.md), [enrolments at each session](enrolments-at-each-session.md), [cutting off old releases](cutting-old-releases.md), and second readings of [the limits](limits-read-again.md), [the fixes](fixes-read-again.md) and [the tests](tests-read-again.md), [three rulings](three-rulings.md) |
| Real sizes | [Where the time goes](where-the-time-goes.md), [the depot's model](depot-at-size.md), [what a device sends](depot-sending.md), [parts and keys](depot-parts.md), [order and slow saves](order-and-slow-saves.md), [working days](depot-days.md), [the depot's transport](depot-transport.md), [a second reading](depot-read-again.md), [one path for chunks](one-chunk-path.md), [what a hub costs](what-a-hub-costs.md), [a quicker CI](quick-ci.md) |
| Rescue | [The standby's rules](standby.md), [the log and the device](rescue-device.md), [the keepers](rescue-keepers.md), [inventories](inventories.md), [as people meet it](rescue-as-people-meet-it.md) |
| Real machines | [Before a sleep](before-a-sleep.md), [providers, proxies, buckets and lists](company-services.md), [a lost region](a-lost-region.md), [busy links](busy-links.md), [the mount and its floor](the-mount-and-its-floor.md), [putting again](putting-again.md), [tests that assume a quick machine](tests-and-stalls.md) |
| Release 0.4.0 | [Its goals](goals-of-0.4.md), [the figures of 0.3](figures-of-0.3.md), [cutting the manual](the-manuals-cut.md), [every change of each release](releases.md) |
| Mending 0.4.0 | [Whole deposits](whole-deposits.md), [removing a hub](removing-a-hub.md), [failing stores](failing-stores.md), [stranded parcels](stranded-parcels.md), [unfinished files](unfinished-files.md), [dating a join](dating-a-join.md), [a revoked admin's grants](closing-a-revoked-admins-grants.md), [evictions in a burst](evictions-in-a-burst.md), [evicted standbys](evicted-standbys.md), [a rescue and checkpoints](rescue-and-checkpoints.md), [the lab's verdicts](the-labs-verdicts.md) |
| The fleet's speed | [The whole fleet](the-whole-fleet.md), [the tail of a save](the-tail-of-a-save.md), [changing transports](changing-transports.md), [overload](overload.md), [hubs' refills](hub-refills.md), [what a device costs](what-a-device-costs.md), [classes of parcel](listing-classes.md), [arranging units](arranging-units.md), [walks at ten times the size](walks-at-ten-times.md) |
| Checking | [The model](model.md), [the simulator](simulator.md), [real programs](real-programs.md), [stricter checks](stricter-checks.md), [the last seeds](last-seeds.md), [features in pairs](feature-pairs.md), [thieves at a return](thieves-at-the-return.md), [the lab](lab.md), [the fleet](fleet.md) and [its mass return](mass-return.md), [the outside check](outside-check.md), [one judge for both](one-judge.md), [real processes](real-process-tests.md), [power cuts](power-cuts.md), [the security review](security-review.md), [floods](floods.md), [the manual's caveats](caveats.md), [what the last fixes broke](last-fixes.md), [leads that nobody has followed](leads.md), [two liars](two-liars.md) |

[`bugs/`](bugs) has a page for each fault that a check found: its symptom, its cause, what let it in, and the test that
holds it. A page that speaks of lines, offers or surveys is about format 1, and may name a test that went with that code. The pages on the simulator, the outside check and the security review list those that each found.

// Package standby checks in the abstract how a new laptop gets into a circle whose devices are all lost or off.
// It plays seeded schedules, and requires that each way of breaking a rule fails.
//
// There are two worlds. One has three keepers, a helpdesk and a thief, on the product's own membership log. The other has the
// inventories that devices keep for the standby, and shares no code with the product. journal/standby.md has the rules in words.
//
//	go test ./test/model/standby -v                             each mutant's shortest failure
//	go test ./test/model/standby -run Schedules -seeds 100000   a long sweep; -from sets the first seed
package standby

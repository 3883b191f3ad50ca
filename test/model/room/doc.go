// Package room checks in the abstract how a depot's room is shared, when files are larger than the quota and
// a member stays away. It plays seeded schedules, and requires that each way of breaking a rule fails.
//
// It shares no code with the product. It has one keeper, sittings that are long enough to send everything, and
// notes that are always the latest. Package depot has the keepers, epochs and nonces.
// journal/depot-at-size.md has the rules in words.
//
//	go test ./test/model/room -v                             the figures, and each mutant's shortest failure
//	go test ./test/model/room -run Schedules -seeds 100000   a long sweep; -from sets the first seed
package room

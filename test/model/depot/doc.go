// Package depot checks the depot's rules in the abstract. It tries every order of a few steps, and
// requires that each way of breaking a rule fails.
//
// One model has parcels and slips, among three devices and two keepers. The other has the reports
// by which two devices that never meet learn what is synced. Neither shares code with the product,
// or has chunks, checkpoints or signatures: the simulator covers those, by sampling.
//
//	go test ./test/model/depot -v    the count of states, and each mutant's shortest failure
package depot

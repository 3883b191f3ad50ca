// Package model checks the rule "only a synced save retires another" in the
// abstract. It tries every order of a few steps on three devices, and requires
// that each way of breaking the rule fails.
//
// It shares no code with the product, and has no names, chains, forks,
// signatures or torn writes. The simulators cover those, by sampling. Nothing in it
// is concurrent, so it is left out of builds with the race detector.
//
//	go test ./test/model -v              the bounds of CI, with each mutant's shortest failure
//	go test ./test/model -v -awake       three active devices in every scenario
//	go test ./test/model -v -writes 1    one more write in every scenario; -faults is alike
package model

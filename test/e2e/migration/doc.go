// Package migration tests the upgrades from formats 1 to 3, on homes that their releases wrote.
//
// Those of format 1 are in ../testdata/formats/1-apart.tgz, and make_test.go has the steps that made
// them. With that release built from commit a2ab180, this makes such homes afresh from
// random steps, and runs the old program beside the new:
//
//	go test ./test/e2e/migration -format1 PROGRAM -seeds 20
//
// Those of format 2 are in 2-unsettled.tgz, with their steps in format2_test.go. The flag
// -format2 takes that release, built from commit eefbbbe.
//
// Those of format 3 are in 3-lived-in.tgz, with their steps in format3_test.go. The flag -format3
// takes that format's last release, built from commit 46a7575a.
//
// The flags default to LOCKBOX_FORMAT1 and so on, which CI sets to what test/build-release has built.
package migration

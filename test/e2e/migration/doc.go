// Package migration tests the upgrade from format 1, on homes that its release wrote.
//
// They are in ../testdata/formats/1-apart.tgz, and make_test.go has the steps that made
// them. With that release built from commit a2ab180, this makes such homes afresh from
// random steps, and runs the old program beside the new:
//
//	go test ./test/e2e/migration -format1 PROGRAM -seeds 20
package migration

// Package foldersim is a seeded simulation of the folder as programs use it: package files,
// with ignore rules and small caches, over real replicas on simulated disks.
//
// Package sim cannot run it, because its calls block. Here each call has a goroutine in a
// testing/synctest bubble, and the seed picks the next frame, job or power cut whenever
// that goroutine is at rest. So it exists only as a test:
//
//	go test ./test/foldersim -args -seed 1 -seeds 1000
package foldersim

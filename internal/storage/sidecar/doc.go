// Package sidecar reads and writes the small files that lie beside a device's segments and
// packs: the membership log, the pins and the checkpoints. Each is replaced in
// one step, and is durable when its writer returns. docs/formats/store.md has the bytes.
//
// The package keeps no state. Callers see to it that no two write one file at once.
package sidecar

// Package winfs connects a mount to Windows, through WinFsp. It translates requests, and decides nothing about files.
//
// WinFsp names files by their paths, so this package also does what a Unix kernel does for
// package fusefs: it walks paths, holds references to nodes, and repeats a call after ESTALE.
//
// With the build tag libfuse it runs on Linux's libfuse 2, whose interface WinFsp copies.
// That is only for tests: see .ci/libfuse.
package winfs

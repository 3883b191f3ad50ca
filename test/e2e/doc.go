// Package e2e tests the shipped program from outside: real processes, sockets,
// disks and signals, driven through the command line and the local API.
//
// Partitions and full disks use namespaces, so the tests need Linux with
// iproute2 and util-linux, and either root or user namespaces.
package e2e

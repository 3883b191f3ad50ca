package shard

import "syscall"

// Windows has no such signals, and refuses these.
const stopSignal, continueSignal = syscall.Signal(-1), syscall.Signal(-2)

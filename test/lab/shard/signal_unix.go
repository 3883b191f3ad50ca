//go:build unix

package shard

import "syscall"

const stopSignal, continueSignal = syscall.SIGSTOP, syscall.SIGCONT

// Package locking tests lock, unlock and the hub policy on real processes.
package locking

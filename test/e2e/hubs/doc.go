// Package hubs tests an organisation as real processes: hubs, admins and
// devices. It also holds the hubs' load benchmark.
package hubs

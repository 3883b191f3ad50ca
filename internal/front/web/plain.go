package web

import (
	"errors"
	"html/template"
	"regexp"
	"strings"

	"lockbox/internal/front/api"
)

// advice has the device's words for someone at a terminal, and the page's for the same.
// A * stands for an argument. What only a command can do is still said as that command.
var advice = [][2]string{
	{"Add a second with `lockbox invite`", "Add a second with “Add a device”"},
	{"add one with `lockbox invite`", "choose “Add a device” on the overview"},
	{"run `lockbox invite` there again", "choose “Add a device” there again"},
	{"and `lockbox join` here", "and “Join with a code” on the first page here. Your circle keeps its own phrase, so throw the new one away"},
	{"run `lockbox invite` on a member", "choose “Add a device” on one of your devices"},
	{"on a member, evict any device in `lockbox devices` that is not yours, and run `lockbox invite`", "on your other device, remove any device that is not yours, and choose “Add a device”"},
	{"copy all that `lockbox invite` printed", "choose “Copy the code” on your other device, and paste all of it"},
	{"check that `lockbox up` is running there", "check that Lockbox is running there"},
	{"ask an admin for the file from `lockbox admin enrol`", "choose the one that your organisation gave you, or ask your helpdesk for another"},
	{"see `lockbox join` and ", "choose “Join again”, or copy them out with "},
	{"run `lockbox pin /`", "choose “Pin” for everything under “Files”"},
	{"Both need `lockbox admin release` first", "First ask your helpdesk to release this device"},
	{"join again with a new invite, or found a new circle with `lockbox init`", "choose “Join again” on the overview"},
	{"ask an admin for `lockbox admin release`", "ask your helpdesk to release it"},
	{"knows: start it with `lockbox up`", "knows: choose “Cancel”, and then “Start it”"},
	{"read the enrolment: ", "that file cannot be used: "},
	{"Nothing syncs until `lockbox unlock`", "Nothing syncs until you unlock it"},
	{"run `lockbox resume`", "choose “Resume” on the overview"},
	{"`lockbox metered no` fetches", "“Not metered” fetches"},
	{"run `lockbox unlock`", "choose “Unlock”"},
	{"start it with `lockbox up`, or name another home with --home", "choose “Start it”"},
	{"see its log, and start it with `lockbox up`", "choose “Start it” on the overview"},
	{"stop `lockbox up` and start it again, or restart its service", "restart the computer, and open Lockbox again"},
	{"No other is reachable: `lockbox doctor` says why", "No other is reachable: check that one is switched on, and that both are on a network"},
	{": `lockbox doctor` says why", ": check this machine's network"},
	{"; `lockbox doctor` says why", "; check this machine's network"},
	{"`lockbox sync` waits until that is done", "This page says when that is done"},
	{"`lockbox sync --wait deposited` waits for it", "this page says when it has everything"},
	{"close it, or run `lockbox sync`", "close it"},
	{"see `lockbox conflicts`", "see “Conflicts”"},
	{"`lockbox devices` lists them", "the overview lists them"},
	{"`lockbox ls -lR` shows which", "“Files” shows which"},
	{"`lockbox ls -lR` shows them with 0 copies", "“Files” marks them “no copy”"},
	{"`lockbox ls -l` shows where to", "“Files” shows where to"},
	{"`lockbox restore PATH` brings back", "a file's “History” brings back"},
	{"run `lockbox unignore PATH`", "choose “Unignore” beside it, under “Files”"},
	{"`lockbox recover *` lists what it left", "“Recover changes” lists what it left"},
	{"If you can, run `lockbox recover *`", "If you can, choose “Recover changes”"},
	{"`lockbox recover`, on a device that stays", "“Recover changes”, on a device that stays"},
	{"`lockbox recover` can take", "“Recover changes” can take"},
	{": `lockbox sync` waits for them", ""},
	{"`lockbox restore --device * --since TIME` undoes it", "choose “Undo changes” beside it"},
	{"`lockbox restore --device * --since *`", "“Undo changes”"},
	{", first with `--dry-run`", ""},
	{"give a file's name, or --at TIME", "choose a file under “Deleted”, or “Restore to a date”"},
	{"`lockbox rescue --empty` goes on without it", "choose “Go on without it”"},
	{"run the rescue again today with `--before DEVICE=now`, before you start this one", "run the rescue again, and take all of its work"},
	{"run `lockbox standby on`", "choose “Be ready for a rescue”"},
	{"run `lockbox rescue --org * --user * --name NAME`", "choose “Get my folder back” on the first page here"},
	{"compare `lockbox log` on both", "compare “Circle” on both"},
}

func advicePatterns() (patterns []*regexp.Regexp) {
	for _, pair := range advice {
		patterns = append(patterns, regexp.MustCompile(strings.ReplaceAll(regexp.QuoteMeta(pair[0]), `\*`, "[^ `]*")))
	}
	return patterns
}

// dialling finds the start of the system's words for a connection that failed. Its reason follows.
var dialling = regexp.MustCompile(`dial (?:tcp|udp|unix)[46]? (\S+): (?:connect(?:ex)?: )?`)

// failures has sentences for the errors that the device words as a file system does.
var failures = map[string]string{
	api.CodeNotFound:    "That is not in the folder any more. It may have been moved: search for it under “Files”, or look under “Deleted”",
	api.CodeIsDirectory: "A directory has that name now. Open it under “Files”",
	"not-directory":     "A file has taken the name of a directory on that path. Rename that file first",
	"no-space":          "This device's disk is full. Free some space, or choose “Unpin” under “Files”, and try again",
}

// internals finds what an error says for programs: the system's word for a refusal that has its reason already, and a chunk's id.
var internals = regexp.MustCompile(`: (?:invalid argument|device or resource busy|invalid cross-device link|too many levels of symbolic links)\b|read chunk [0-9a-f]{12}: `)

// plainly words an error as a sentence. The style capitalises it.
func plainly(err error) string {
	s := err.Error()
	if failure, ok := errors.AsType[*api.Error](err); ok && failures[failure.Code] != "" {
		s = strings.Replace(s, failure.Message, failures[failure.Code], 1)
	}
	return strings.TrimSuffix(withoutInternals(s), ".") + "."
}

func withoutInternals(s string) string {
	if reason, bare := strings.CutSuffix(s, ": invalid argument"); bare && !strings.Contains(reason, ": ") {
		return reason + ": that name or path cannot be used"
	}
	return internals.ReplaceAllLiteralString(s, "")
}

// newWording returns a function that sets one of the device's sentences for a page.
func newWording() func(string) template.HTML {
	patterns, command := advicePatterns(), regexp.MustCompile("`(lockbox [^`]*|--[a-z-]+)`")
	return func(s string) template.HTML {
		s = dialling.ReplaceAllString(s, "no connection to $1 could be made: ")
		for i, pattern := range patterns {
			s = pattern.ReplaceAllLiteralString(s, advice[i][1])
		}
		return template.HTML(command.ReplaceAllString(template.HTMLEscapeString(s), "<code>$1</code>"))
	}
}

package git

// States are the files and directories by which git knows that an operation is under way.
var States = [...]string{
	"CHERRY_PICK_HEAD", "REVERT_HEAD", "REBASE_HEAD", "AUTO_MERGE", "SQUASH_MSG", "MERGE_HEAD", "MERGE_MODE", "MERGE_MSG", "MERGE_RR",
	"rebase-merge", "rebase-apply", "sequencer",
}

package mount_test

import (
	"encoding/json"
	"testing"
)

func TestATornDatabaseThatIsCopiedAheadOfItsJournalHasNoVersion(t *testing.T) {
	a, b := pair(t, "sqlite3", "tar", "rsync")
	from := a.world.Path("from")
	a.sh(`mkdir "$1"; cd "$1"; sqlite3 n.db 'create table t(v, pad); create index i on t(v);
		insert into t select 0, randomblob(100) from generate_series(1, 2000);
		pragma cache_size=5; begin; update t set v = 9, pad = randomblob(200)' '.shell kill -9 $PPID' || test -s n.db-journal`, from)
	a.sh(`mkdir "$1"; cd "$1"; sqlite3 n.db 'create table t(v, pad);
		insert into t select 0, randomblob(100) from generate_series(1, 2000);
		pragma cache_size=5; begin; update t set v = 1' '.shell kill -9 $PPID' || test -s n.db-journal`, from+"-sound")
	for dir, bring := range map[string]string{
		"cp":    `cp "$2/n.db" "$2/n.db-journal" .`,
		"twice": `cp -p "$2/n.db" .; cp -p "$2/n.db-journal" .`,
		"rsync": `rsync -a "$2/" .`,
		"sound": `cp "$2-sound/n.db" "$2-sound/n.db-journal" .`,
		"tar":   `tar cC "$2" n.db n.db-journal | tar x`,
	} {
		a.sh(`mkdir "$1"; cd "$1"; `+bring, dir, from)
		sync(a, b)
		var history []any
		must(t, json.Unmarshal([]byte(a.Run("history", "--json", dir+"/n.db")), &history))
		if len(history) != 1 {
			t.Errorf("%s has made %d versions", dir, len(history))
		}
		wantLocalValues(b, dir+"/n.db", "0")
	}
	a.sh(`mkdir over; sqlite3 over/n.db 'create table t(v)'; chmod 640 "$1/n.db"`, from)
	sync(a, b)
	var before, after []any
	must(t, json.Unmarshal([]byte(a.Run("history", "--json", "over/n.db")), &before))
	a.sh(`rsync -a "$1/" over; cmp "$1/n.db" over/n.db`, from)
	sync(a, b)
	if must(t, json.Unmarshal([]byte(a.Run("history", "--json", "over/n.db")), &after)); len(after) != len(before)+1 {
		t.Errorf("rsync over a database has made %d versions", len(after)-len(before))
	}
	b.sh(`test "$(ls -A over) $(stat -c %a over/n.db)" = "n.db 640"`)
	wantLocalValues(b, "over/n.db", "0")

	b.sh(`sqlite3 over/n.db 'update t set v = 5'`)
	sync(b, a)
	a.sh(`rsync -a "$1/n.db" over`, from) // With no log, and over an edit that it has not read.
	sync(a, b)
	b.sh(`cmp "$1/n.db" over/n.db; test "$(sqlite3 over/*conflict* 'select distinct v from t')" = 5`, from)

	a.sh(`cp "$1/n.db" alone.db`, from)
	sync(a, b)
	b.sh(`cmp "$1/n.db" alone.db`, from)
}

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"time"
)

const filesPerPackage = 10

// step is a bash command. It runs in a local directory, with the paths of the two mounts in $REFERENCE and $MOUNT.
type step struct {
	// name is empty for a step that is not measured.
	name, command string
	// check is a command that fails if the result is wrong.
	check string
}

// runSteps runs steps in a new local directory, which starts with the given files.
func (r *runner) runSteps(files map[string]string, steps ...step) (lastOutput string, err error) {
	directory, err := os.MkdirTemp("", "mountbench")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	for name, contents := range files {
		path := filepath.Join(directory, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o755), os.WriteFile(path, []byte(contents), 0o644)); err != nil {
			return "", err
		}
	}
	runCommand := func(text string) (string, error) {
		command := exec.Command("bash", "-e", "-o", "pipefail", "-c", text)
		command.Dir = directory
		command.Env = append(command.Environ(), "REFERENCE="+r.getReferencePath(""), "MOUNT="+r.getJobPath(0, ""))
		output, err := command.CombinedOutput()
		return string(output), err
	}
	for _, s := range steps {
		start := time.Now()
		if lastOutput, err = runCommand(s.command); err != nil {
			return "", fmt.Errorf("%s: %w: %q", s.command, err, lastOutput)
		}
		if s.name != "" {
			r.recordDuration(s.name, time.Since(start))
			_, err := runCommand(s.check)
			r.checkResult(err == nil)
		}
	}
	return lastOutput, nil
}

// generateSourceTree returns a Go module under source/, whose program prints the number of files in its packages. Their
// sizes are 1-32 KiB.
func generateSourceTree(packageCount int) map[string]string {
	files := map[string]string{"source/go.mod": "module example\n\ngo 1.21\n"}
	var imports, terms []string
	for packageIndex := range packageCount {
		name := fmt.Sprint("p", packageIndex)
		imports = append(imports, fmt.Sprintf("import %q\n", "example/internal/"+name))
		for fileIndex := range filesPerPackage {
			text := fmt.Sprintf("package %s\n\nconst C%d = 1\n\n// %x\n", name, fileIndex, newRandomBytes(512<<(fileIndex%6)))
			files[fmt.Sprintf("source/internal/%s/f%d.go", name, fileIndex)] = text
			terms = append(terms, fmt.Sprint(name, ".C", fileIndex))
		}
	}
	files["source/main.go"] = fmt.Sprintf("package main\n\n%s\nfunc main() { println(%s) }\n", strings.Join(imports, ""), strings.Join(terms, " + "))
	return files
}

// measureSourceTree runs programs on a tree. Listings and the copy out use a mount that has not written it.
func (r *runner) measureSourceTree() error {
	const (
		build        = "go build -trimpath -buildvcs=false -o"
		selectSizes  = `awk '/^-/ { print $5, $9 }'`
		list         = `cd "$REFERENCE"; ls -lR tree >"$OLDPWD/listing"`
		checkListing = "diff <(" + selectSizes + " listing) <(ls -lR source | " + selectSizes + ")"
		status       = `git -C "$MOUNT/clone" status --porcelain >status`
	)
	_, err := r.runSteps(generateSourceTree(r.packageCount),
		step{command: `cp -r source repository; cd repository; git init -q; git add .
			git -c user.name=mountbench -c user.email=mountbench@example.com commit -qm Initial; git gc -q; ` + build + " /dev/null"},
		step{"`cp -r` in", `cp -r source "$MOUNT/tree"`, "true"}, // The copy out verifies it.
		step{"`ls -lR`, first", list, checkListing},
		step{"`ls -lR`, again", list, checkListing},
		step{"`cp -r` out", `cd "$REFERENCE"; cp -r tree "$OLDPWD/copy"`, "diff -r source copy"},
		step{"`git clone`", `git clone -q repository "$MOUNT/clone"`, `cmp source/main.go "$REFERENCE/clone/main.go"`},
		step{"`grep -r`", `cd "$REFERENCE"; grep -rc --exclude-dir=.git const clone >"$OLDPWD/counts"`, `diff <(cut -d/ -f2- counts | sort) <(grep -rc const source | cut -d/ -f2- | sort)`},
		// Git reads the files again until it has written an index in a later second than theirs.
		step{command: "sleep 1"},
		step{"`git status`, first", status, "test ! -s status"},
		step{"`git status`, again", status, "test ! -s status"},
		step{"`go build`", `cd "$MOUNT/clone"; ` + build + ` "$OLDPWD/program"`, fmt.Sprintf(`test "$(./program 2>&1)" = %d`, r.packageCount*filesPerPackage)},
		step{"`rm -r`", `rm -r "$MOUNT/tree"`, `test ! -e "$REFERENCE/tree"`},
	)
	return err
}

// measureEditor changes a line in vim, with its default swap file and backup.
func (r *runner) measureEditor() error {
	const script = `normal Ochanged
let start = reltime()
write
call writefile([reltimestr(reltime(start))], $OLDPWD . "/seconds")
quit
`
	seconds, err := r.runSteps(map[string]string{"script.vim": script},
		step{command: `mkdir "$MOUNT/notes"; seq 1000 >"$MOUNT/notes/note.txt"`},
		step{
			"vim: start, edit, save, quit",
			`cd "$MOUNT/notes"; vim -u DEFAULTS -i NONE --not-a-term --cmd 'set backupskip=' -S "$OLDPWD/script.vim" note.txt`,
			`cmp "$REFERENCE/notes/note.txt" <(echo changed; seq 1000)`,
		},
		step{command: "cat seconds"},
	)
	if err != nil {
		return err
	}
	duration, err := time.ParseDuration(strings.TrimSpace(seconds) + "s")
	r.recordDuration("vim: the save alone", duration)
	return err
}

// measureDatabase commits single rows, with SQLite's default rollback journal.
func (r *runner) measureDatabase() error {
	script := "CREATE TABLE t(n);\n" + strings.Repeat("INSERT INTO t VALUES(1);\n", r.transactionCount)
	_, err := r.runSteps(map[string]string{"script.sql": script}, step{
		"SQLite commits",
		`sqlite3 -bail "$MOUNT/database" <script.sql`,
		fmt.Sprintf(`test "$(sqlite3 "$REFERENCE/database" 'SELECT sum(n) FROM t')" = %d`, r.transactionCount),
	})
	return err
}

package failstop

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const sectionVariable = "FAILSTOP_TEST_SECTION"

// Each section panics.
var sections = map[string]func(*Mutex){
	"deferred unlock": func(m *Mutex) {
		m.Lock()
		defer m.Unlock()
		panic("defect")
	},
	"no unlock": func(m *Mutex) {
		m.Lock()
		panic("defect")
	},
	"after unlock": func(m *Mutex) {
		func() {
			m.Lock()
			defer m.Unlock()
		}()
		panic("defect")
	},
}

func TestOnlyPanicUnderMutexEndsProcess(t *testing.T) {
	if section := sections[os.Getenv(sectionVariable)]; section != nil {
		var m Mutex
		lockTimeout = time.Millisecond
		require.PanicsWithValue(t, "defect", func() { section(&m) })
		RecordPanic()
		m.Lock()
		return
	}
	for name := range sections {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=1m")
		command.Env = append(os.Environ(), sectionVariable+"="+name)
		output, err := command.CombinedOutput()
		if name == "after unlock" {
			require.NoError(t, err, "%s", output)
		} else {
			require.Error(t, err, name)
			require.Contains(t, string(output), "stayed locked", name)
		}
	}
}

package devcluster

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
)

// Process is a child process that is not a node, such as a client under test.
type Process struct {
	// target gets the signals.
	target *os.Process
	input  io.Closer
	exited chan struct{}
	err    error
}

// StartProcess starts command, which must exit at the end of its standard input. It then ends with
// this process, as an attached node does.
func StartProcess(command *exec.Cmd) (*Process, error) {
	if command.SysProcAttr == nil {
		command.SysProcAttr = getProcessAttributes(true)
	}
	input, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	p := &Process{target: command.Process, input: input, exited: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// RedirectToChild makes GetID and the signals refer to the only child of a wrapper that exits with it. It needs Linux.
func (p *Process) RedirectToChild() error {
	text, err := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", p.target.Pid))
	if err != nil {
		return err
	}
	childID, err := strconv.Atoi(strings.TrimSpace(string(text)))
	if err == nil {
		p.target, err = os.FindProcess(childID)
	}
	return err
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.target.Pid }

// Pause freezes the process.
func (p *Process) Pause() error { return p.target.Signal(signalPause) }

// Resume undoes Pause.
func (p *Process) Resume() error { return p.target.Signal(signalResume) }

// Quit makes a Go program print the stacks of its goroutines and exit.
func (p *Process) Quit() error { return p.target.Signal(syscall.SIGQUIT) }

// Kill sends SIGKILL and waits until the process is gone. It fails if the process had exited.
func (p *Process) Kill() error {
	err := p.target.Signal(signalKill)
	<-p.exited
	if errors.Is(err, os.ErrProcessDone) {
		return errors.Join(err, p.err)
	}
	return err
}

// CloseInput asks the process to exit.
func (p *Process) CloseInput() { _ = p.input.Close() }

// Wait returns once the process has exited, with an error unless its exit code was 0.
func (p *Process) Wait() error {
	<-p.exited
	return p.err
}

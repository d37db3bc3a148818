package devcluster

import (
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
)

// Process is a child process that is not a node, such as a client under test.
type Process struct {
	command *exec.Cmd
	input   io.Closer
	exited  chan struct{}
	err     error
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
	p := &Process{command: command, input: input, exited: make(chan struct{})}
	go func() {
		p.err = command.Wait()
		close(p.exited)
	}()
	return p, nil
}

// GetID returns the process ID.
func (p *Process) GetID() int { return p.command.Process.Pid }

// Pause freezes the process.
func (p *Process) Pause() error { return p.command.Process.Signal(signalPause) }

// Resume undoes Pause.
func (p *Process) Resume() error { return p.command.Process.Signal(signalResume) }

// Quit makes a Go program print the stacks of its goroutines and exit.
func (p *Process) Quit() error { return p.command.Process.Signal(syscall.SIGQUIT) }

// Kill sends SIGKILL and waits until the process is gone. It fails if the process had exited.
func (p *Process) Kill() error {
	err := p.command.Process.Signal(signalKill)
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

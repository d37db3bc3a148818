package dav

import (
	"sync"
	"time"
)

// pendingSteps keeps, by path, what one request of rclone leaves for the next one, for verificationTimeout.
type pendingSteps[Value any] struct{ byPath sync.Map }

type pendingStep[Value any] struct{ value Value }

func (p *pendingSteps[Value]) storeValue(name string, value Value) (isReplaced bool) {
	step := &pendingStep[Value]{value}
	_, isReplaced = p.byPath.Swap(name, step)
	time.AfterFunc(verificationTimeout, func() { p.byPath.CompareAndDelete(name, step) })
	return isReplaced
}

func (p *pendingSteps[Value]) hasValue(name string) bool {
	_, isFound := p.byPath.Load(name)
	return isFound
}

// takeValue removes the value of name. It returns the zero value if there is none.
func (p *pendingSteps[Value]) takeValue(name string) (value Value) {
	if step, isFound := p.byPath.LoadAndDelete(name); isFound {
		value = step.(*pendingStep[Value]).value
	}
	return value
}

package chaos

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/blindfs/blindfs/internal/verify/history"
)

// Report is the verdict on a load.
type Report struct {
	ClientCount int `json:"client_count"`
	FileCount   int `json:"file_count"`
	// CallCounts counts the successful calls.
	CallCounts map[history.Kind]int `json:"call_counts"`
	// MethodCounts counts those that have a history.Operation.Method.
	MethodCounts map[string]int `json:"method_counts"`
	// RefusalCounts counts the documented refusals of racing calls likewise. They must have changed nothing.
	RefusalCounts map[string]int `json:"refusal_counts"`
	// Omissions lists what could not be checked on this machine.
	Omissions []string `json:"omissions"`
	// ErrorCount counts the calls that returned an error, and InterruptedCount those that never returned.
	ErrorCount       int `json:"error_count"`
	InterruptedCount int `json:"interrupted_count"`
	// PeakConcurrency is the most calls that were in progress on one file at once.
	PeakConcurrency int `json:"peak_concurrency"`
	// LongestCall leaves out the calls during which their own client was paused.
	LongestCall time.Duration `json:"longest_call_ns"`
	// LongestCallWithoutServerFault is how long killed and paused clients alone delayed the others.
	LongestCallWithoutServerFault time.Duration `json:"longest_call_without_server_fault_ns"`
	CheckedBlockCount             int64         `json:"checked_block_count"`
	Faults                        []Fault       `json:"faults"`
	Violations                    []string      `json:"violations"`

	err error
}

// Err joins the violations. It is nil if every promise held.
func (r *Report) Err() error { return r.err }

func (r *Report) addViolation(check string, err error) {
	if err != nil {
		err = fmt.Errorf("%s: %w", check, err)
		r.Violations, r.err = append(r.Violations, err.Error()), errors.Join(r.err, err)
	}
}

func newReport(operations []history.Operation, faults []Fault) *Report {
	r := &Report{CallCounts: map[history.Kind]int{}, MethodCounts: map[string]int{}, RefusalCounts: map[string]int{}, Faults: faults}
	clients, callTimes, returnTimes := map[string]bool{}, map[string][]int64{}, map[string][]int64{}
	for _, operation := range operations {
		clients[operation.Client] = true
		switch {
		case operation.ReturnTime == 0:
			r.InterruptedCount++
			continue
		case operation.Outcome == history.Succeeded:
			if r.CallCounts[operation.Kind]++; operation.Method != "" {
				r.MethodCounts[operation.Method]++
			}
		case operation.Outcome == history.Refused:
			r.RefusalCounts[operation.Method]++
		default:
			r.ErrorCount++
		}
		callTimes[operation.File] = append(callTimes[operation.File], operation.CallTime)
		returnTimes[operation.File] = append(returnTimes[operation.File], operation.ReturnTime)
	}
	for file, calls := range callTimes {
		slices.Sort(calls)
		slices.Sort(returnTimes[file])
		for index, callTime := range calls {
			returnCount, _ := slices.BinarySearch(returnTimes[file], callTime)
			r.PeakConcurrency = max(r.PeakConcurrency, index+1-returnCount)
		}
	}
	r.ClientCount, r.FileCount = len(clients), len(callTimes)
	return r
}

// checkCalls demands that every call succeeded within maxDelay, unless its own client or front end was paused or killed.
func (r *Report) checkCalls(operations []history.Operation, maxDelay time.Duration, allowErrors bool) {
	var failed []*history.Operation
	var longest *history.Operation
	for index := range operations {
		operation := &operations[index]
		isExempt, hasServerFault := operation.ReturnTime == 0, false
		for _, fault := range r.Faults {
			if fault.Start.UnixNano() > operation.ReturnTime || fault.End.UnixNano() < operation.CallTime {
				continue
			}
			hasServerFault = hasServerFault || fault.Role != roleClient && fault.Role != roleFrontEnd
			isExempt = isExempt || (fault.Kind != kindKill || fault.Role == roleFrontEnd) && slices.ContainsFunc(fault.Targets, func(target string) bool {
				return strings.HasPrefix(operation.Client, target+"-")
			})
		}
		if isExempt {
			continue
		}
		if operation.Outcome != history.Succeeded && operation.Outcome != history.Refused && !isReadDuringRefusedStore(operation, operations) {
			failed = append(failed, operation)
		}
		duration := time.Duration(operation.ReturnTime - operation.CallTime)
		if duration > r.LongestCall {
			r.LongestCall, longest = duration, operation
		}
		if !hasServerFault {
			r.LongestCallWithoutServerFault = max(r.LongestCallWithoutServerFault, duration)
		}
	}
	if len(failed) > 0 && !allowErrors {
		r.addViolation("availability", fmt.Errorf("%d calls failed, such as %v: %s", len(failed), failed[0], failed[0].Error))
	}
	if r.LongestCall > maxDelay {
		r.addViolation("delay", fmt.Errorf("a call took %v, expected at most %v: %v", r.LongestCall, maxDelay, longest))
	}
}

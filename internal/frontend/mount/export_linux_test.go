package mount

type SubmissionEntry = submissionEntry

var RunRingEntries = runRingEntries

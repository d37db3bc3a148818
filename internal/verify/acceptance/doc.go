// Package acceptance holds only tests. They check the promises in docs/reliability.md from outside the
// packages that keep them. Each check has a control that shows that it can fail.
package acceptance

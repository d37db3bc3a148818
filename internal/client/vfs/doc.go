// Package vfs is the one file-system API of the client. The SDK and the other front ends translate their requests
// into its calls, and hold no file-system rule.
//
// Package blindfs documents the full contract of each method that it exports under the same name. It converts its
// types to Client, Volume, File and Snapshot, and would inherit their exported and promoted members, so those have
// no exported field, and no embedded field with exported methods.
package vfs

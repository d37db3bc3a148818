package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/blindfs/blindfs/internal/base/periodic"
	"github.com/blindfs/blindfs/internal/client"
	"github.com/blindfs/blindfs/internal/protocol/format"
	"github.com/blindfs/blindfs/internal/protocol/metaclient"
	"github.com/blindfs/blindfs/internal/protocol/pki"
	"github.com/blindfs/blindfs/internal/protocol/rpc"
	"github.com/blindfs/blindfs/internal/protocol/wire"
)

// statusReport is the JSON form of wire.ClusterStatus.
type statusReport struct {
	Healthy                  bool         `json:"healthy"`
	UnderReplicatedFragments uint64       `json:"under_replicated_fragments"`
	GarbageBytes             uint64       `json:"garbage_bytes"`
	StoredBytes              uint64       `json:"stored_bytes"`
	MovingGroups             uint32       `json:"moving_groups"`
	Sessions                 uint64       `json:"sessions"`
	Volumes                  uint64       `json:"volumes"`
	Snapshots                uint64       `json:"snapshots"`
	DefaultIntervalSeconds   uint32       `json:"default_snapshot_interval_seconds"`
	DefaultKeepCount         uint32       `json:"default_snapshot_keep_count"`
	SnapshotBytes            uint64       `json:"snapshot_bytes"`
	Problems                 []string     `json:"problems"`
	Warnings                 []string     `json:"warnings"`
	Nodes                    []nodeReport `json:"nodes"`
}

type nodeReport struct {
	ID         string   `json:"id"`
	Role       string   `json:"role"`
	Address    string   `json:"address"`
	Up         bool     `json:"up"`
	CaughtUp   bool     `json:"caught_up"`
	Problem    string   `json:"problem,omitempty"`
	LedGroups  []uint32 `json:"led_groups,omitempty"`
	HeldGroups []uint32 `json:"held_groups,omitempty"`
	Draining   bool     `json:"draining"`
	GroupCount uint32   `json:"group_count"`
	// CertificateExpiry is absent if the node is down.
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	*storageReport
}

type storageReport struct {
	FailureDomain string        `json:"failure_domain"`
	StoredBytes   uint64        `json:"stored_bytes"`
	GarbageBytes  uint64        `json:"garbage_bytes"`
	DiskBytes     uint64        `json:"disk_bytes"`
	CapacityBytes uint64        `json:"capacity_bytes"`
	Drives        []driveReport `json:"drives,omitempty"`
}

type driveReport struct {
	Directory     string `json:"directory"`
	Problem       string `json:"problem,omitempty"`
	GroupCount    uint32 `json:"group_count"`
	DiskBytes     uint64 `json:"disk_bytes"`
	CapacityBytes uint64 `json:"capacity_bytes"`
}

func newStatusCommand(app *application) *cobra.Command {
	var asJSON, waits bool
	command := &cobra.Command{
		Use:   "status [--wait] [--json]",
		Short: "Print the state of the cluster and of each node",
		Long: `Status prints the state of the cluster and of each node. The cluster is healthy only when every node
is up, caught up and not full. The exit code is 0 whenever the cluster answers, healthy or not.`,
		Example: "  blindfs status\n  blindfs status --json",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			c, err := app.connectOrDiagnose(command.Context(), waits)
			if err != nil {
				return err
			}
			defer c.Close()
			report, err := c.getStatus(command.Context())
			for waits && err == nil && !report.Healthy {
				time.Sleep(500 * time.Millisecond)
				report, err = c.getStatus(command.Context())
			}
			if err != nil {
				return err
			}
			if asJSON {
				return printJSON(command.OutOrStdout(), report)
			}
			return printStatus(command.OutOrStdout(), report)
		},
	}
	command.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	command.Flags().BoolVar(&waits, "wait", false, "wait until the cluster is healthy")
	return command
}

// outageReportDelay outlasts an election, and the start of servers that were started together.
const outageReportDelay = 3 * time.Second

// connectOrDiagnose is connect, but its error names the cause of a lost quorum. Unless waits is set, it
// returns as soon as that has lasted for outageReportDelay.
func (app *application) connectOrDiagnose(ctx context.Context, waits bool) (*connection, error) {
	_, clientConfig, err := app.loadClientConfig()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var outage error
	var diagnosis sync.WaitGroup
	diagnosis.Go(func() {
		pool := rpc.NewPool(clientConfig.Network)
		defer pool.Close()
		outageStartTime := time.Now()
		for range periodic.Ticks(ctx, 250*time.Millisecond) {
			result := metaclient.DiagnoseOutage(ctx, pool, clientConfig.MetaAddresses)
			if ctx.Err() != nil { // Running servers would count as missing.
				return
			}
			if outage = result; outage == nil {
				outageStartTime = time.Now()
			} else if !waits && time.Since(outageStartTime) >= outageReportDelay {
				cancel()
			}
		}
	})
	dialed, err := client.Dial(ctx, clientConfig)
	cancel()
	diagnosis.Wait()
	if err != nil {
		return nil, cmp.Or(outage, err)
	}
	return &connection{Client: dialed, config: clientConfig}, nil
}

func (c *connection) getStatus(ctx context.Context) (*statusReport, error) {
	status, err := callCluster(ctx, c, wire.GetStatus, &wire.Empty{})
	if err != nil {
		return nil, err
	}
	report := &statusReport{
		Healthy: status.Healthy, UnderReplicatedFragments: status.UnderReplicatedFragments,
		GarbageBytes: status.GarbageBytes, StoredBytes: status.StoredBytes, MovingGroups: status.MovingGroups,
		Sessions: status.SessionCount, Volumes: status.VolumeCount, Problems: append([]string{}, status.Problems...),
		Warnings: append([]string{}, status.Warnings...), Snapshots: status.SnapshotCount, SnapshotBytes: status.SnapshotBlocks * format.BlockSize,
		DefaultIntervalSeconds: status.DefaultIntervalSeconds, DefaultKeepCount: status.DefaultKeepCount,
	}
	if expiry := c.config.Credentials.GetCredentials().GetExpiry(); time.Until(expiry) < pki.RenewalPeriod {
		report.Warnings = append(report.Warnings, "the certificate of this client expires at "+expiry.UTC().Format(time.RFC3339))
	}
	for _, node := range status.Nodes {
		entry := nodeReport{
			ID: node.Name, Role: node.Role, Address: node.Address, Up: node.Up, CaughtUp: node.CaughtUp,
			Problem: node.Problem, LedGroups: node.LedGroups, HeldGroups: node.HeldGroups, Draining: node.Draining, GroupCount: node.GroupCount,
		}
		if node.CertificateExpiryUnixSeconds != 0 {
			entry.CertificateExpiry = time.Unix(node.CertificateExpiryUnixSeconds, 0).UTC()
		}
		if usage := node.Usage; node.Role == "storage" {
			entry.storageReport = &storageReport{
				FailureDomain: node.FailureDomain,
				StoredBytes:   usage.GetStoredBytes(), GarbageBytes: usage.GetGarbageBytes(),
				DiskBytes: usage.GetDiskBytes(), CapacityBytes: usage.GetCapacityBytes(),
			}
			for _, drive := range node.Drives {
				entry.Drives = append(entry.Drives, driveReport{drive.Directory, drive.Problem, drive.GroupCount, drive.DiskBytes, drive.CapacityBytes})
			}
		}
		report.Nodes = append(report.Nodes, entry)
	}
	return report, nil
}

func printStatus(output io.Writer, report *statusReport) error {
	table := newTable(output)
	if report.Healthy {
		fmt.Fprintln(table, "The cluster is healthy.")
	} else {
		fmt.Fprintln(table, "The cluster is not healthy:")
	}
	for _, problem := range report.Problems {
		fmt.Fprintf(table, "  %s\n", escapeText(problem))
	}
	for _, warning := range report.Warnings {
		fmt.Fprintf(table, "Warning: %s\n", escapeText(warning))
	}
	if report.DefaultKeepCount > 0 {
		fmt.Fprintf(table, "New volumes get a snapshot every %v, and keep %d.\n", time.Duration(report.DefaultIntervalSeconds)*time.Second, report.DefaultKeepCount)
	}
	if report.Snapshots+report.SnapshotBytes > 0 {
		fmt.Fprintf(table, "%d snapshots retain %s of file data.\n", report.Snapshots, formatBytes(report.SnapshotBytes))
	}
	fmt.Fprintf(table, "%s stored, %s of garbage, %d under-replicated fragments, %d volumes, %d sessions\n\n",
		formatBytes(report.StoredBytes), formatBytes(report.GarbageBytes), report.UnderReplicatedFragments, report.Volumes, report.Sessions)
	fmt.Fprintln(table, "NODE\tADDRESS\tSTATE\tDETAILS")
	for _, node := range report.Nodes {
		state, details := "up", fmt.Sprintf("holds %s; leads %s", formatRaftGroups(node.HeldGroups), formatRaftGroups(node.LedGroups))
		if !node.Up {
			state = "down"
		} else if !node.CaughtUp {
			state = "catching up"
		}
		if node.storageReport != nil {
			details = fmt.Sprintf("%d placement groups, %s stored, %s on disk", node.GroupCount, formatBytes(node.StoredBytes), formatBytes(node.DiskBytes))
		}
		if node.Draining {
			state += ", draining"
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", escapeText(node.ID), escapeText(node.Address), state, details)
	}
	return table.Flush()
}

func formatRaftGroups(groups []uint32) string {
	if len(groups) == 0 {
		return "no Raft group"
	}
	return "Raft groups " + strings.Trim(fmt.Sprint(groups), "[]")
}

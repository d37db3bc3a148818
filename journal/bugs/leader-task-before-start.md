# A leader task ran before its server had started

A cluster with one metadata server crashed once at its start, in a CI run. `dev up` showed only the last line of the stack dump.

`consensus.Start` returns a node that can elect itself. `meta.Start` then syncs the layout file, registers the cluster group's leader tasks, and only afterwards builds the shards.
If that sync took longer than the election, a task could query a shard that was still nil. 680 starts did not show it, and neither did the race detector in 12.
With sleeps between the steps of the start, 2 of 2 crashed there, and 0 of 3 after the fix.

Reordering the registrations would have fixed this task only. Now `consensus.Config.Ready` holds back every leader task until the server is complete, and `dev up` quotes a crash's first line.

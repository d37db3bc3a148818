# Where the main job's time goes at full size

## Question

A mutation took 33 ms on 85 servers, against a nominal limit of 13. Which phase has the rest, how long is a round trip under that load, and what makes up the slowest 1%?
One machine cannot answer that, because its round trips are free and each of its few storage servers batches its syncs.

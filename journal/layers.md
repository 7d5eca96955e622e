# Layers, and a smaller node

## The problem

Release 0.1.0 kept all its packages side by side in `internal/`, so the tree did not show what may use what. One type, the node, had 113 methods in 2,606 lines, and the leader's decisions could be tested only through a whole node.

## What was chosen

No other layout was built.

- **Folders are layers,** and `internal/imports_test.go` fails on an import that points up. It also keeps the protocol from importing files, sockets or real randomness, which the simulation could not replay.
- **Duties with state of their own left the node:** `leader`, `upkeep` and `transfer`. Each of the leader's decisions reads a plain value, so its tests need no cluster.
- **A move has its own commit, and must leave the simulation's traces unchanged** on 1,000 seeds. That shows that it changed no behaviour, which passing tests do not.

## What it gained

At `671b26e` the node had 103 methods in 2,304 lines, with the release's new features included. The aim had been half. What remains is start-up, identity and the status, which all read the same phase, log and peers.

# An alarm for the node that misses its copies

## The problem

`SkyweaveStandIns` [fired on a night with no fault](0993-a-new-operators-trial.md), on an overloaded machine. We first asked whether the cluster adds work when all its nodes are slow.

It adds little. Stand-ins are [paid for from a budget](0850-one-budget-for-repeats.md), and the bar for a hedge rises until about one call in fifty needs one.
In a flood that filled five nodes, one gateway asked for 24 stand-ins and made 7 repeats while it stored 626 groups. Flushes' stand-ins are among those 24.
But the rule asked for only one stand-in in every two minutes, anywhere. A cluster that hedges by design always has that many.

## The options

| rule | why, or why not |
|---|---|
| Stand-ins are over some part of all copies | One bad node among 100 has a hundredth of the copies, which is less than hedging moves on a sound night |
| Each server counts its stand-ins by the node that it passed over | That is a series for each pair of nodes in a pod |
| **Each gateway counts, as it commits, which nodes lack their copies** | Chosen. It covers every route, needs two series for a node, and names the node |

The alarm now fires when a node that is up has missed over a quarter of its copies for ten minutes. A node that is shunned or full misses nearly all.

## What was checked

`promtool` shows that the rule fires for a node that misses 30%, and not when every node misses 5%. A cluster's test reads both counters.
The long night under Prometheus was not played again.

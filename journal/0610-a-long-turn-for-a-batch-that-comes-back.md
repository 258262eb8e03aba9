# A long turn for a batch that comes back

## The problem

A batch with `associate` commits only if nobody has founded an object nearby since it was matched. So beside a busy rival, a slow attempt succeeds only if the rival waits for it.
With no bound on that wait, [a slow or dead gateway held up everyone](bugs/slow_gateway_holds_up_everyones_objects.md). With a bound of a few seconds, [its own batch was never stored](bugs/slow_gateways_visit_is_never_stored.md).

## The options

| option | what we made of it |
|---|---|
| A longer bound for all | Others would wait for a slow gateway even when its sender has four quick ones. |
| Stage the rows once, and send only the changed objects in each later attempt | Nobody would wait for long, so this is the best answer. It needs a new call by which a node rewrites a staged segment, and was not built. |
| Go by how long the sender says that it has waited | A backlog in the client makes that long for every batch. |
| Send the batch away once, and give it a long turn if it comes back | Chosen. A client comes back only when it has found no better gateway. |

A gateway remembers the fingerprints of the last 4,096 batches that it sent away. An embedded store has no other gateway, so its turns may be long from the start.

A long turn must not outlive its gateway. So each turn is renewed every second, and whoever waits ends one of which it has heard nothing for four seconds.

A group used to be sent away only after it had overrun two turns, during which others waited in vain. Attempts that it lost before it joined the queue now count too.
So a gateway that is too slow holds up nobody unless its batch comes back.

## What is left

A long turn lasts at most 30 s, so that others' batches do not time out. A batch that needs more is refused with the advice to send smaller ones, and nobody waits for it.
Several slow gateways whose batches have all come back take their turns one after another.

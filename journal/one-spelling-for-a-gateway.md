# One spelling for a gateway

## The problem

Each outbox had its own `--spelling`, and nothing compared them. [A script](../test/known/fixed/replica-with-no-spelling-pays-a-respelled-repeat.py) forgot the flag at one replica of a gateway that uses capitals, and two sales of two were paid twice:

- The replica was running and empty, and a respelled repeat was its first request. The name was newer than its start, so it asked the log nothing.
- The replica asked the log, but the first spelling still waited at the other outbox.

With the flag at both, each was paid once. [The guess](checks-of-0.7.0-horizon.md#a-forgotten-spelling) also cost users of the usual spelling [a 503 in an outage](../test/known/fixed/empty-outbox-refuses-older-uuids-in-an-outage.py).

## What no fix can cover

An outbox of 0.6.0 takes a reference in capitals, and is cut off before the log hears of it. A new outbox gets the same sale in small letters. It sees just what it would see at a gateway with the usual spelling, so it must pay. The old one then returns, and sends an ID that the log cannot relate to the first.

Only two things would stop that write: voids under every other spelling of every name, or a log that refuses old outboxes. So a design can have no gap only among new outboxes, and a gateway whose old outboxes used another spelling must declare it.

## Options, all but the last on paper

| Option | Its gap or its cost |
| --- | --- |
| The leader compares spellings in check-ins, in memory | The two outboxes need never be up together, and a restart of the cluster forgets. |
| Hash the usual spelling for names dated after a time that the log states | It needs no setting. But an old outbox or client that runs past that time pays again for a caller who never respells, which is worse than today. |
| The key file holds the spelling | It is known in an outage, and replicas share it. But a rotation, or a key from `openssl`, drops it unnoticed. |
| An unusual outbox first voids the usual spelling's ID | A repeat is then called `cancelled`, though it is paid. |
| The first outbox registers its spelling by a void with a fixed ID | It needs no level. But every gateway that uses UUIDs gets a record that it never wrote, and a wrong first choice is final. |
| The first outbox registers its spelling in the gateway's state | It needs no setting. But a gateway can cause a command, which admission must bound, every gateway with UUIDs stores something, and a first trial with `curl` fixes the spelling. |
| **An operator declares the spelling in the log, and each write states the outbox's** | An unusual gateway needs one command, and its upgraded outboxes wait for it. |

We first chose registration, and left it unbuilt for its size. We had put the declaration aside because running outboxes learn of it late. That was a wrong guess, since a statement on each write ends that gap in one byte.

## The design

1. A gateway's spelling is in the registry from level 6. It is unset by default, which counts as usual, and a page with none has no column for it.
2. Every check-in's answer gives it, and the folder stores it. Until its first answer, a folder takes any spelling and sends nothing.
3. Before it sends under a spelling, the outbox screens its pending rows. One in another spelling is looked up, and is `lost` unless the log holds it. It sends no void, which would call a paid sale cancelled. It keeps its payload [until its caller is refused](bugs/refused-transfer-is-paid-after-a-declaration.md), since the declaration may be the mistake. A later one revives it only if the log holds no other spelling of it; without that, a change to `any` paid it. Rows that make good an answer after a restore are sent in any case.
4. If nothing is declared, an unusual row may be a respelled repeat or the backlog of an unusual gateway. The outbox cannot tell, so all its rows wait, in order, for a declaration. The same holds below level 6.
5. Each write states the spelling that the rows were screened by, and a validator rejects another than the gateway's. The statement fills padding in `api.Write`, and a write that has none costs one comparison. It is on every write since edges split and join requests.
6. A restore may lose the declaration. A folder keeps what it has heard, so it is rejected until the operator declares it again.

## What is left

- A change of spelling gives a sale another ID. The screening looks up the usual spelling of the rows that it holds, since its own message invites that change. A new request for a sale that was paid before the change was paid again. That is now [fixed](bugs/repeat-in-a-changed-spelling-pays-twice.md).
- An edge of 0.6.0 drops the statement, and a validator applies a declaration a moment after its commit. Both matter only to an outbox that runs across a change, and until its next check-in.
- After a restore from before the declaration, an empty folder takes the usual spelling. The keys are suspended until the operator confirms them, so the manual has the declaration come first.

## Finer rules

The manual leaves these out. They held at release 0.7.0.

Every outbox learns the spelling from the log, and validators reject one that still goes by another. A folder that has yet to reach the log takes any spelling, and checks what it holds before it sends:

- If a spelling is declared, a transfer or a cancellation in another becomes `lost`, and its caller is refused. It sends no void. Such a transfer keeps its payload until you prune it, or until that outbox refuses a `PUT` or a `DELETE` of it. Until then it is sent if its spelling is declared later, unless the log then has it in another, whatever another outbox has answered.
- If none is declared, a transfer in an unusual spelling holds back all of that outbox's, and its status says so. Declare the gateway's spelling, even if that is `usual`.

Another spelling is another ID. So for a name that was created before a declaration, or within ten minutes of it, an outbox looks up the others before it sends, which is slow. If the log has one, the transfer is `lost`, and its caller is refused. With no declaration, a sale that an earlier release paid in an unusual spelling is paid again in the usual one.

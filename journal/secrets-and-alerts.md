# Secrets, certificates and alerts

Each fault here was reproduced on release 0.1.0, except the browser's CA and the container's volume, which were found by reading.

## Removed tokens

A validator checks tokens against the list that it has applied. A removed validator applies nothing more, so through `min_position` reads and backup requests it honoured a removed token for ever.
The fault is wider than removal: a validator that is cut off is in the same position, and so is one that was removed and cannot find out.

| Option | Verdict |
| --- | --- |
| Refuse only in the phase `removed` | It misses every validator that does not know. Kept as the quick half of the fix. |
| Pass a read barrier for every request | It ends reads without a leader, which are the purpose of `min_position`. |
| Trust no list until the first barrier after a start | My first plan. The black-box check promises that a validator with no session serves what it has applied, and a survivor that restarts in an outage is that case. Not built. |
| A life for the list, renewed by a barrier each second | Chosen, at five minutes. It outlasts an election or a restart many times over. The number is a judgement, not a measurement. |

What is left: a validator that is cut off honours a removed token for up to five minutes, and again for five minutes after each restart. In a longer outage, local reads stop.

I first put the check in `Authorize`. That would also have shut the operator out of the status, in just the outage that it is needed for. So the check sits on the calls that give records or take commands.
My first test of removal was "not current, and in the phase `removed`". It let a read through, because a validator still counts as current for a moment after its removal.

## Replacing the CA

Clients read their bundle once. The old test passed because it made a new client for each step.

Having our own clients watch the file would not help curl, Java or a proxy. So the old CA signs the new one, and client ports show that endorsement.
After a whole replacement, curl, Python, Node 20 and Java 17 all connected with only the first CA, and also with only the last.

The CAs of 0.1.0 have a path length of zero, so they cannot endorse. RFC 5280 exempts a certificate whose issuer and subject have the same name, but Go's verifier counts every intermediate, so reusing the name would not do.
For those CAs, `weir certs renew` asks whether the clients have been restarted.

## The browser's CA

Name constraints on the CA itself would make every new host need a new CA at 35,000 gateways. But a CA is only a name and a key. `browser-ca.crt` is a second certificate for both, limited to today's hosts
and to the life of their certificates. It works for a CA that already exists. Chromium opened the status page with it, and did not without it.

## Alerts

Both silent rules had tests, on series typed by hand that matched what their author believed. A rejoining validator reports no vote, so it left the count of voters as well as the count of current ones.
And after an outage there is no sample from an hour before.

Each rule now fires on real scrapes. A state is watched for 0.7 s and then held for as long as the rule needs, with its gauges fixed and its counters and ages rising at their measured rates.
That does not show how a rule behaves on a state that flickers. With the rules of 0.1.0, four of the scenarios fail: the two above, a stopped backup and an expiring certificate.

The backup rule needs no new metric. It compares the backup's position with the log's end 26 hours before, so it also catches a backup that runs and never catches up, and an idle log stays quiet.

## One key, two gateways

The commands ask, and the API does not, since sharing a key can be deliberate and programs cannot be asked. [Two lookups by key](lookups-by-key.md#who-has-this-public-key) says how they find a key's holder.

## Key files in Java

The `Gateway:` line above the PEM block is allowed by RFC 7468, and OpenSSL 3.0 and Python's `cryptography` 38 skip it. Java 17 has no PEM reader. Code that takes the text between the markers works; code that
deletes the markers and decodes the rest fails on that line. Moving the name into the PKCS#8 structure would mend that, but clients of 0.1.0 could then not use a new key file. The line stays, and the manual gives the Java code.

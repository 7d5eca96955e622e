# Checks of the horizon, salvages, spellings and dates

A model that had not written the code read these changes and tried them on real processes.

## What held

- Outside a lab, three disks with no free byte took writes again 1.6 s after `weir trim`, and a trimmed ID got its first answer. Disks that hold nothing but the last day's IDs must be enlarged, or wait.
- A salvage's bars outlasted a restart, a restore, a second salvage and a restore of that.
- A trim of commands worked beside a validator of 0.6.0, and so did a restart, an empty validator and a restore after it. Its test fails without the fix.
- The model of ranges had lost one demand, that a count is given where the trimmed records allow it. That is back, but for a mix of dated and undated records, which no summary can count by the new rule.

## Scattered dates

A salvage [stopped every gateway for weeks](bugs/salvage-of-scattered-dates-stops-every-gateway.md).

## A forgotten spelling

[One spelling for a gateway](one-spelling-for-a-gateway.md) has replaced the flag and the guesses that this section describes.

An empty folder with no `--spelling` paid the respelled repeats of a gateway that uses capitals. So did a folder that had paid them itself, once 256 other references and a restart had made it forget. A folder now stores its spelling.

| For the empty folder | Standing |
| --- | --- |
| Refuse every UUID until a spelling is declared | On paper. It is the only rule with no gap, but it stops all who use the usual spelling, just when they have lost a folder. |
| Ask the log about the other spellings of every name | On paper. It takes eight lookups for each transfer, and nothing is taken in an outage. |
| **Ask about names that another outbox may have had** | Built. Those were created before the folder's start, or before it last refused a spelling, which a replica with the wrong one does at each sale. |

The asking ends once the log has held 256 names in the usual spelling and none in another. A replay of 3,000 paid transfers took 0.5 s. An import of 1,000 older, unpaid ones took 4 s, and gets 503 in an outage; `--spelling usual` spares both.

A forgotten flag can still pay twice if the first spelling waits unsent at another outbox, or if a repeat is the first thing that a running, empty replica sees. Spaces and normal forms cannot be listed, so they are not asked about. [One spelling for a gateway](one-spelling-for-a-gateway.md) closed both gaps.

## Dates after a lull

Validators that started an hour after the last record left a minute's records undated, which is when a backlog arrives. That wait is for clocks that are wrong at boot. So a machine that has been up for five minutes now vouches for any time up to its own. That covers restarts, upgrades and restores.

After a long power cut the machines have just booted, and the minute stays. Holding writes through it would date them all, but would make commits wait for clocks. A backlog's IDs are old, so they prove nothing of the present. The kernel knows whether a time service has set the clock, but a hardened service may not make that call.

The simulation counts a machine whose clock is wrong at its start as just booted.

# Normal load, while 80 writes a second are sent again four minutes after their
# acknowledgement. By then the lab disk's page cache no longer holds them.
name: late-retries
seed: 140
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, resend: {fraction: 0.004, after: 240s}}
phases:
  - {name: history, for: 240s, rate: 20000}
  - {name: retries, for: 60s, rate: 20000}

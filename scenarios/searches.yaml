# A rush, while every validator is searched for one merchant's records without a pause.
# The yardstick is the same file with search_readers: 0.
name: searches
seed: 113
cluster: {disk: {sync: 2ms, mib_per_s: 11}}
proxies: 4
readers: 2
search_readers: 9
gateways:
  - {name: merchants, count: 35000, zipf: 0.9, retry: none}
phases:
  - {name: fill, for: 7s, rate: 90000}
  - {name: rush, for: 10s, rate: 90000}

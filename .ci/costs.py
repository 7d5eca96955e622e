"""The table of what each job took, which `.ci/run --measure` refreshes."""
import pathlib
from typing import NamedTuple

TABLE = pathlib.Path(__file__).with_name("costs.tsv")


class Cost(NamedTuple):
    seconds: float
    cpu_seconds: float

    @property
    def cores(self):
        return self.cpu_seconds / max(self.seconds, 1)


UNKNOWN = Cost(60, 120)


def read():
    rows = (line.split("\t") for line in TABLE.read_text().splitlines()[1:])
    return {name: Cost(float(seconds), float(cpu_seconds)) for seconds, cpu_seconds, name in rows}


def write(costs):
    TABLE.write_text("seconds\tCPU seconds\tjob\n" + "".join(f"{cost.seconds:.0f}\t{cost.cpu_seconds:.1f}\t{name}\n" for name, cost in sorted(costs.items())))


def expected(name, costs):
    """A job that the table lacks is taken to be longer and busier than nine in ten of its neighbours."""
    if name in costs:
        return costs[name]
    near = [cost for other, cost in costs.items() if other.rpartition("/")[0] == name.rpartition("/")[0]]
    if len(near) < 10:
        return UNKNOWN
    high = lambda figures: sorted(figures)[len(near) * 9 // 10]
    seconds = max(high(cost.seconds for cost in near), 1)
    return Cost(seconds, seconds * high(cost.cores for cost in near))

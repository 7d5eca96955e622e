"""Lists every job, from the source as it is. Commands run in the repository's root, and keep their programs in $WORK."""
import pathlib, re, subprocess

from loads import CORES_FOR_LIMITS, give_own_cores
from schedule import Job, Kind

# These have no real deadlines, and run without the race detector.
SIMULATIONS = {"internal/lab/sim", "test/rush", "test/model", "internal/lab/whole"}
# Each test of these is a job.
SPLIT = SIMULATIONS | {"test/operations", "test/faults", "test/kafka", "test/names", "test/access", "clients/conformance", "internal/lab/bench", "deploy", "test/cost"}
SPLIT_FOR_RACES = {"outbox"}
# These start no goroutine, and would take minutes under the race detector.
ONE_GOROUTINE = {"internal/protocol/flow", "internal/protocol/spread", "internal/protocol/upkeep", "internal/lab/report"}

# Every test matches, since the linter holds the source to gofmt.
TEST = re.compile(r"(?m)^func ((?!TestMain\()(?:Test|Fuzz|Example)\w*)\(")


def output(*command, folder="."):
    return subprocess.check_output(command, cwd=folder, text=True).splitlines()


def sources(*patterns):
    return [path for path in map(pathlib.Path, output("git", "ls-files", "--cached", "--others", "--exclude-standard", *patterns)) if path.exists()]


def build(name, command, *needs):
    return Job(f"build/{name}", command, Kind.BUILDS, needs)


MODULES = [str(path.parent) for path in sources("go.mod", "*/go.mod")]
programs = build("programs", 'go build -o "$WORK/" ./cmd/weir ./test/blackbox')
node_modules = build("npm", "for package in clients/typescript test/kafka/clients internal/frontend/statuspage/browser; do (cd $package && npm ci --no-audit --no-fund); done")
# The tests of upgrades name every release. Otherwise the first test to use one would compile it, beside others that keep time.
RELEASES = re.findall(r'release = "([0-9a-f]+)"', pathlib.Path("test/operations/releases_test.go").read_text())
releases = [build(f"releases/{commit}", f"scripts/weir-at {commit}", programs) for commit in RELEASES]
known = build("known", "test/known/run build", programs, node_modules, *releases)
# It also compiles the client, which nothing may read meanwhile.
typescript = Job("clients/typescript", "scripts/test-typescript units package", needs=(programs, node_modules))
NEEDS = {"clients/conformance": (typescript,), "test/kafka": (node_modules,), "internal/frontend/statuspage": (node_modules,), "test/operations": releases, "test/cost": releases}


def packages(module, flags):
    """The folders that have tests, with the tests' files."""
    listed = output("go", "list", *flags.split(), "-f", "{{.Dir}}{{range .TestGoFiles}}\t{{.}}{{end}}{{range .XTestGoFiles}}\t{{.}}{{end}}", "./...", folder=module)
    for folder, *files in (line.split("\t") for line in listed):
        if files:
            yield str(pathlib.Path(folder).resolve().relative_to(pathlib.Path.cwd())), [pathlib.Path(folder, file) for file in files]


def compile_tests(name, module, flags, *needs):
    """Fills Go's cache, so that the jobs which link tests do not each compile what they share."""
    return build(name, f"go list -C {module} {flags} -test -export ./...", *needs)


def go_test(folder, flags):
    return f"go test -C {folder} {flags} -count=1 -timeout=30m"


def split(name, folder, flags, files, needs):
    """Yields each test with the command that runs it, and the job that links their program."""
    program = f'"$WORK/tests/{name}.test"'
    linked = build(f"tests/{name}", f"go test -C {folder} {flags} -ldflags=-w -c -o {program}", *needs)
    for test in dict.fromkeys(test for file in files for test in TEST.findall(file.read_text())):
        yield test, f"cd {folder} && {program} -test.paniconexit0 -test.timeout=30m '-test.run=^{test}$'", linked


def go_tests(module, compiled):
    for folder, files in packages(module, "-tags extras"):
        kind, needs = Kind.COMPUTES if folder in SIMULATIONS else Kind.KEEPS_TIME, NEEDS.get(folder, ())
        if folder not in SPLIT:
            yield Job(folder, go_test(folder, "-tags extras"), kind, (compiled, *needs))
            continue
        for test, command, linked in split(folder, folder, "-tags extras", files, (compiled,)):
            yield Job(f"{folder}/{test}", command, kind, (linked, *needs))


def races():
    compiled = compile_tests("race", ".", "-race", programs)
    program = build("race-program", 'go build -race -o "$WORK/race/" ./cmd/weir', compiled)
    with_program = 'export WEIR_TEST_PROGRAM="$WORK/race/weir";'
    for folder, files in packages(".", "-race"):
        name = f"race/{folder}"
        # In Go 1.26 the detector crashes if two threads fire timers of one bubble (golang/go#78156). It still sees races on one.
        threads = "-test.cpu=1" if any('"testing/synctest"' in file.read_text() for file in files) else ""
        if folder in SPLIT_FOR_RACES:
            for test, command, linked in split(name, folder, "-race", files, (program,)):
                yield Job(f"{name}/{test}", f"{with_program} {command} {threads}", needs=(linked,))
        elif folder not in SIMULATIONS | ONE_GOROUTINE:
            # The protocol gets its time from its host, so its tests have no deadlines.
            kind = Kind.COMPUTES if folder.startswith("internal/protocol/") else Kind.KEEPS_TIME
            yield Job(name, f'{with_program} {go_test(folder, "-race")} {threads}', kind, (program,))


def scripts(compiled):
    for path in sorted([*pathlib.Path("test/known/bugs").glob("*.py"), *pathlib.Path("test/known/fixed").glob("*.py")]):
        text = path.read_text()
        # Some build a program of another module.
        needs = [job for module, job in compiled.items() if module != "." and f'"{module}"' in text]
        yield Job(f"test/known/{path.stem}", f"test/known/run {path}", needs=(known, *needs))


def linters(compiled):
    yield Job("lint/quick-tier", "go vet ./...", Kind.COMPUTES, (compiled["."],))
    yield Job("lint/darwin", "GOOS=darwin go vet ./cmd/...", Kind.COMPUTES)
    for module, job in compiled.items():
        yield Job(f"lint/{module.replace('.', 'root')}", f"cd {module} && go vet -tags extras ./... && golangci-lint run --allow-parallel-runners --build-tags extras ./...",
                  Kind.COMPUTES, (job,))
    # The scripts take their frame by a star import, which pyflakes cannot see through.
    yield Job("lint/python", """if grep -vE "star imports|import \\*' used|^test/known/lib/.* imported but unused" \\
        < <(/usr/bin/python3 -m pyflakes test/known/run scripts/peak $(git ls-files '*.py') 2>&1); then false; fi""", Kind.COMPUTES)


def every_job(cores):
    compiled = {module: compile_tests(module.replace(".", "root"), module, "-tags extras", programs) for module in MODULES}
    blackbox = lambda mode: f'dir=$(mktemp -d -p "$WORK"); "$WORK/blackbox" {mode} -weir "$WORK/weir" -dir "$dir" 1 && rm -r "$dir"'
    jobs = [
        *(job for module in MODULES for job in go_tests(module, compiled[module])), *races(), *scripts(compiled), *linters(compiled), typescript,
        Job("blackbox/full", blackbox("run -busy"), needs=(programs,)),
        Job("blackbox/drill", blackbox("drill"), needs=(programs,)),
        Job("install", "nice scripts/test-install"),
        Job("deploy/alerts", "promtool check rules deploy/alerts.yaml && promtool test rules deploy/alerts_test.yaml", Kind.COMPUTES),
        Job("queue", "/usr/bin/python3 .ci/queue_test.py", Kind.COMPUTES),
    ]
    quick = Job("blackbox/quick", f'({blackbox("run -quick")}) | tee "$FIGURES/promises"', needs=(programs,))
    give_own_cores([*jobs, quick], cores)
    return [*jobs, quick] if cores >= CORES_FOR_LIMITS else jobs

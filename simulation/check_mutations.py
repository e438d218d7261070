"""Checks that the simulator detects each bug in mutations.toml. Start it with `simulation/run --mutations`.

The mutated sources are compiled into a temporary directory that precedes the real classes on the
classpath, so the working tree does not change.
"""

import argparse
import re
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple

SIMULATION_DIRECTORY = Path(__file__).resolve().parent
# Runs the schedules that random faults reach too rarely, on one Raft group.
RAFT_RUNNER = "dev.coppice.raft.RecoveryScript"
MAX_RAFT_SEED_COUNT = 1000
SYSTEM_RUNNER = "dev.coppice.simulation.SimulationRunner"
FAILURE_PATTERN = re.compile(r"^FAILED seed=(\d+) scenario=(\w+) (.*)", re.MULTILINE)


@dataclass(frozen=True)
class Edit:
    """Replaces the one occurrence of `old`, whatever its line breaks, in the class `name`."""

    name: str
    old: str
    new: str
    scenario: str | None = None


class Failure(NamedTuple):
    seed: int
    scenario: str
    symptom: str


def find_source(name: str) -> Path:
    paths = sorted(SIMULATION_DIRECTORY.parent.glob(f"*/src/main/java/**/{name}.java"))
    if len(paths) != 1:
        raise ValueError(f"name={name} matches {len(paths)} source files, expected 1")
    return paths[0]


def write_mutated_sources(edits: list[Edit], output_directory: Path) -> None:
    for edit in edits:
        original_path = find_source(edit.name)
        path = output_directory / original_path.name
        source = (path if path.exists() else original_path).read_text()
        parts = re.split(r"\s*".join(map(re.escape, edit.old.split())), source)
        if len(parts) != 2:
            raise ValueError(f"old={edit.old!r} occurs {len(parts) - 1} times in {edit.name}, expected 1")
        path.write_text(edit.new.join(parts))


def run_seeds(runner: list[str], classpath: str, seeds: range, arguments: argparse.Namespace) -> Failure | None:
    """Returns the lowest seed that fails, or None if all pass."""
    java = [arguments.java_home / "bin/java", *arguments.java_options.split(), "-cp", classpath]
    main_class, *scenarios = runner
    command = [*java, main_class, str(seeds.start), str(len(seeds)), *scenarios, "--stop-at-failure"]
    run = subprocess.run(command, capture_output=True, text=True, check=False)
    failures = [Failure(int(seed), *texts) for seed, *texts in FAILURE_PATTERN.findall(run.stdout)]
    if run.returncode != 0 and not failures:
        raise ValueError(f"the simulator ended with returncode={run.returncode}:\n{run.stderr}")
    return min(failures, default=None)


def find_detection(
    runner: list[str], seeds: range, mutant_directory: str, arguments: argparse.Namespace
) -> Failure | None:
    """Returns the lowest seed that fails with the mutant. That seed must pass without it."""
    failure = run_seeds(runner, f"{mutant_directory}:{arguments.classpath}", seeds, arguments)
    if failure and run_seeds(runner, arguments.classpath, range(failure.seed, failure.seed + 1), arguments):
        raise ValueError(f"seed={failure.seed} of scenario={failure.scenario} also fails without the mutation")
    return failure


def run_mutant(edits: list[Edit], arguments: argparse.Namespace) -> Failure | None:
    with tempfile.TemporaryDirectory() as directory:
        write_mutated_sources(edits, Path(directory))
        javac = [arguments.java_home / "bin/javac", "-proc:none", "--add-modules=jdk.incubator.vector"]
        sources = Path(directory).glob("*.java")
        compilation = subprocess.run(
            [*javac, "-cp", arguments.classpath, "-d", directory, *sources],
            capture_output=True,
            text=True,
            check=False,
        )
        if compilation.returncode != 0:
            raise ValueError(f"the mutant does not compile:\n{compilation.stderr}")
        seeds = range(arguments.max_seeds)
        if scenario := edits[0].scenario:
            return find_detection([SYSTEM_RUNNER, scenario], seeds, directory, arguments)
        failure = find_detection([RAFT_RUNNER], seeds[:MAX_RAFT_SEED_COUNT], directory, arguments)
        return failure or find_detection([SYSTEM_RUNNER], seeds, directory, arguments)


def main() -> int:
    mutations = tomllib.loads((SIMULATION_DIRECTORY / "mutations.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--java-home", type=Path, required=True)
    parser.add_argument("--java-options", required=True)
    parser.add_argument("--classpath", required=True)
    parser.add_argument("--max-seeds", type=int, default=10000, help="seeds after which a mutant has survived")
    parser.add_argument("names", nargs="*", help="the mutations to run; all by default")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(mutations):
        parser.error(f"unknown names={sorted(unknown_names)}; expected any of {list(mutations)}")

    missed_count = 0
    for name in arguments.names or mutations:
        try:
            failure = run_mutant([Edit(**edit) for edit in mutations[name]], arguments)
        except ValueError as error:
            missed_count += 1
            print(f"{name}: INVALID, {error}", flush=True)
            continue
        if failure is None:
            missed_count += 1
            print(f"{name}: SURVIVED {arguments.max_seeds} seeds", flush=True)
        else:
            seed, scenario, symptom = failure
            print(f"{name}: caught after {seed + 1} seeds by {scenario}, {symptom[:200]}", flush=True)
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())

"""Runs the examples in the documents: the code blocks marked `sh runnable` or `python runnable`.

The blocks of one document run in order, in an empty directory that has the repository's `bin`.
Python blocks share their variables. The default ports are replaced by free ones.
"""

import os
import re
import subprocess
from pathlib import Path

import pytest

from local_cluster import REPOSITORY, LocalCluster, find_base_port

BLOCK_PATTERN = re.compile(r"^```(sh|python) runnable\n(.*?)^```", re.MULTILINE | re.DOTALL)
DEFAULT_BASE_PORT = 7400
SHELL_PRELUDE = 'curl() { command curl --fail-with-body "$@"; }\n'
DOCUMENTS = [
    path
    for path in sorted([*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/*.md")])
    if BLOCK_PATTERN.search(path.read_text())
]


def replace_ports(code: str, base_port: int) -> str:
    code = code.replace("cluster start", f"cluster start --base-port {base_port}")
    return re.sub(r"(?<=:)74[01]\d\b", lambda port: str(int(port[0]) - DEFAULT_BASE_PORT + base_port), code)


def test_reference_pages_have_examples() -> None:
    assert {"http-api.md", "python.md"} <= {path.name for path in DOCUMENTS}


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_examples_run(document: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "bin").symlink_to(REPOSITORY / "bin")
    monkeypatch.chdir(tmp_path)
    base_port = find_base_port(20)
    environment = os.environ | {"COPPICE_SEEDS": f"127.0.0.1:{base_port}"}
    variables: dict[str, object] = {}
    try:
        for language, block in BLOCK_PATTERN.findall(document.read_text()):
            code = replace_ports(block, base_port)
            if language == "python":
                exec(compile(code, document, "exec"), variables)
            else:
                command = ["bash", "-euo", "pipefail", "-c", SHELL_PRELUDE + code]
                subprocess.run(command, check=True, env=environment, timeout=600)
    finally:
        for cluster_file in tmp_path.glob("*/cluster.json"):
            LocalCluster(cluster_file.parent).stop_nodes()

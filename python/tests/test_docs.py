"""Runs the examples in the documents: the code blocks marked `runnable` after their language.

The blocks of one document run in order, in an empty directory that has the repository's `bin`.
Python blocks share their variables, and a Java block is the body of a `main` method. The default
ports are replaced by free ones.

A shell block without the mark needs many cores, several machines or root. Its syntax is checked
here, and its `coppice` commands in DocumentedCommandsTest.
"""

import os
import re
import subprocess
import textwrap
from dataclasses import dataclass
from pathlib import Path

import pytest

from local_cluster import REPOSITORY, LocalCluster, create_java_command, find_base_port

BLOCK_PATTERN = re.compile(r"^ *```(sh|python|java)( runnable)?\n(.*?)^ *```", re.MULTILINE | re.DOTALL)
LINK_PATTERN = re.compile(r"\]\((?!https?:)([^)#]*)(?:#([^)]+))?\)")
TOOL_PATTERN = re.compile(r"\btools/\w+\.\w+")
DEFAULT_BASE_PORT = 7400
SHELL_PRELUDE = 'curl() { command curl --fail-with-body "$@"; }\n'
JAVA_TEMPLATE = "import dev.coppice.client.*;\nimport dev.coppice.payload.*;\nvoid main() throws Exception {\n%s}\n"
DOCUMENTS = sorted([*REPOSITORY.glob("*.md"), *REPOSITORY.glob("docs/**/*.md")])


@dataclass(frozen=True)
class Block:
    language: str
    is_runnable: bool
    code: str


def read_blocks(document: Path) -> list[Block]:
    matches = BLOCK_PATTERN.findall(document.read_text())
    return [Block(language, bool(mark), textwrap.dedent(code)) for language, mark, code in matches]


def list_anchors(document: Path) -> list[str]:
    headings = re.findall(r"^#+ (.*)", document.read_text(), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading).lower().replace(" ", "-") for heading in headings]


def replace_ports(code: str, base_port: int) -> str:
    code = code.replace("cluster start", f"cluster start --base-port {base_port}")
    return re.sub(r"(?<=:)74[01]\d\b", lambda port: str(int(port[0]) - DEFAULT_BASE_PORT + base_port), code)


RUNNABLE_DOCUMENTS = [path for path in DOCUMENTS if any(block.is_runnable for block in read_blocks(path))]


def test_user_pages_have_runnable_examples() -> None:
    expected = {"README.md", "benchmarks.md", "cli.md", "http-api.md", "java-client.md", "python.md", "security.md"}
    assert expected <= {path.name for path in RUNNABLE_DOCUMENTS}


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_other_examples_are_valid_shell(document: Path) -> None:
    for block in read_blocks(document):
        if not block.is_runnable:
            assert block.language == "sh", f"mark this block as runnable:\n{block.code}"
            subprocess.run(["bash", "-n"], input=block.code, text=True, check=True)


@pytest.mark.parametrize("document", DOCUMENTS, ids=lambda path: path.name)
def test_links_and_tools_exist(document: Path) -> None:
    for path, anchor in LINK_PATTERN.findall(document.read_text()):
        target = document.parent / path if path else document
        assert target.exists()
        assert not anchor or anchor in list_anchors(target)
    for tool in TOOL_PATTERN.findall(document.read_text()):
        assert (REPOSITORY / tool).exists()


@pytest.mark.parametrize("document", RUNNABLE_DOCUMENTS, ids=lambda path: path.name)
def test_examples_run(document: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "bin").symlink_to(REPOSITORY / "bin")
    base_port = find_base_port(20)
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("COPPICE_SEEDS", f"127.0.0.1:{base_port}")
    monkeypatch.setenv("PATH", str(REPOSITORY / "bin"), prepend=os.pathsep)
    variables: dict[str, object] = {}
    try:
        for block in read_blocks(document):
            if block.is_runnable:
                run_code(block.language, replace_ports(block.code, base_port), variables)
    finally:
        for cluster_file in tmp_path.glob("*/cluster.json"):
            LocalCluster(cluster_file.parent).stop_nodes()


def run_code(language: str, code: str, variables: dict[str, object]) -> None:
    if language == "python":
        exec(code, variables)
    elif language == "java":
        source_file = Path("Example.java")
        source_file.write_text(JAVA_TEMPLATE % code)
        subprocess.run(create_java_command(source_file), check=True, timeout=600)
    else:
        subprocess.run(["bash", "-euo", "pipefail", "-c", SHELL_PRELUDE + code], check=True, timeout=600)

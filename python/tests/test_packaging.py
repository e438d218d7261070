"""Installs the package as users do, with the build tools and dependencies already present."""

import re
import shutil
import subprocess
import sys
from pathlib import Path
from xml.etree import ElementTree

import urllib3

from local_cluster import LAUNCHER, REPOSITORY, LocalCluster

PIP = (sys.executable, "-m", "pip", "--quiet", "--disable-pip-version-check")
OFFLINE_OPTIONS = ("--no-deps", "--no-index", "--no-build-isolation")


def assert_installs(requirement: str, target_directory: Path) -> None:
    subprocess.run([*PIP, "install", *OFFLINE_OPTIONS, "--target", target_directory, requirement], check=True)
    command = [sys.executable, "-c", "import coppice; print(coppice.__file__)"]
    module_path = subprocess.check_output(command, cwd=target_directory, text=True)
    assert Path(module_path.strip()).parent == target_directory / "coppice"
    assert (target_directory / "coppice" / "py.typed").exists()


def test_installs_from_wheel(tmp_path: Path) -> None:
    subprocess.run(
        [*PIP, "wheel", *OFFLINE_OPTIONS, "--wheel-dir", tmp_path, REPOSITORY / "python"],
        check=True,
    )
    [wheel] = tmp_path.glob("coppice-*.whl")
    assert_installs(str(wheel), tmp_path / "packages")


def test_installs_from_git_url(tmp_path: Path) -> None:
    repository = tmp_path / "repository"
    shutil.copytree(REPOSITORY / "python", repository / "python", ignore=shutil.ignore_patterns(".*"))
    git = ["git", "-C", str(repository), "-c", "user.name=test", "-c", "user.email=test@localhost"]
    for arguments in (["init", "-q"], ["add", "."], ["commit", "-qm", "Add the package"]):
        subprocess.run(git + arguments, check=True)
    assert_installs(f"git+{repository.as_uri()}#subdirectory=python", tmp_path / "packages")


def test_every_part_has_the_version_of_the_pom(cluster: LocalCluster) -> None:
    def find_first(pattern: str, file_name: str) -> str:
        return str(re.findall(pattern, (REPOSITORY / file_name).read_text(), re.MULTILINE)[0])

    version = find_first("<revision>(.*)</revision>", "pom.xml")
    assert find_first('^version = "(.*)"', "python/pyproject.toml") == version
    assert find_first("^## (.*)", "CHANGELOG.md") == version
    assert find_first("<version>(.*)</version>", "docs/java-client.md") == version
    assert subprocess.check_output([LAUNCHER, "--version"], text=True) == f"coppice {version}\n"
    assert urllib3.request("GET", cluster.get_url() + "/openapi.json").json()["info"]["version"] == version


def test_modules_of_the_launcher_build_without_test_jars() -> None:
    """bin/coppice builds with maven.test.skip, which creates none."""
    poms = [pom for pom in REPOSITORY.glob("*/pom.xml") if pom.parent.name != "simulation"]
    path = "{*}dependencies/{*}dependency[{*}type='test-jar']"
    assert poms
    assert [pom for pom in poms if ElementTree.parse(pom).find(path) is not None] == []

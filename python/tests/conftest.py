from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest
from selenium.webdriver.chrome.webdriver import WebDriver

from browser import start_browser
from local_cluster import LocalCluster, delete_commit_positions, run_cluster, run_command


@pytest.fixture(scope="session", autouse=True)
def clean_shared_memory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[None]:
    yield
    delete_commit_positions(tmp_path_factory.getbasetemp())


@pytest.fixture
def browser() -> Iterator[WebDriver]:
    with start_browser(1400, 1000) as running_browser:
        yield running_browser


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[LocalCluster]:
    """Three nodes with 8 dimensions. A test deletes the points that it writes."""
    options = ("--dimension", 8, "--max-cell-size", 10_000)
    with run_cluster(tmp_path_factory.mktemp("cluster"), 3, *options) as running_cluster:
        yield running_cluster


@pytest.fixture(scope="session")
def credentials(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory = tmp_path_factory.mktemp("secure") / "credentials"
    run_command("credentials", directory)
    return directory


@pytest.fixture(scope="session")
def secure_cluster(credentials: Path) -> Iterator[LocalCluster]:
    """One node with 8 dimensions, TLS and a small heap."""
    options = ("--dimension", 8, "--credentials", credentials)
    with ExitStack() as stack:
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("COPPICE_JAVA_OPTIONS", "-Xmx256m")
            running_cluster = stack.enter_context(run_cluster(credentials.parent / "data", 1, *options))
        yield running_cluster

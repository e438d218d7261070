"""Holds the OpenAPI description against the node that serves it."""

import json
from typing import Any

import pytest
import urllib3
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from local_cluster import LocalCluster

ID = str(2**64 - 1)
VECTOR = [0.5] * 8

# The method, path template, path parameter, body and expected status of each request, in order.
REQUESTS: list[tuple[str, str, str, Any, int]] = [
    ("put", "/v1/points", "", {"points": [{"id": ID, "vector": VECTOR}]}, 200),
    ("put", "/v1/points", "", {"points": [{"id": 1, "vector": [0.5]}]}, 400),
    ("post", "/v1/points/upsert", "", {"points": [{"id": ID, "vector": VECTOR}]}, 200),
    ("post", "/v1/points/upsert", "", {"points": [{"id": ID, "vector": VECTOR}]}, 307),
    ("get", "/v1/points/{id}", ID, None, 200),
    ("post", "/v1/points/payload", "", {"points": [{"id": ID, "payload": {"a": None}}, {"id": 1, "payload": {}}]}, 200),
    ("post", "/v1/points/get", "", {"ids": [ID, 1], "with_payload": ["a"]}, 200),
    ("post", "/v1/points/count", "", {"filter": {"must": [{"has_id": [ID]}]}}, 200),
    ("post", "/v1/points/scroll", "", {"limit": 1, "with_vector": False}, 200),
    ("post", "/v1/points/delete", "", {"filter": {"must": [{"has_id": [1]}]}}, 200),
    ("post", "/v1/search", "", {"id": int(ID), "allow_partial": True, "timeout_ms": 9000}, 200),
    (
        "post",
        "/v1/search",
        "",
        {"id": ID, "filter": {"must": [{"has_id": [ID]}]}, "with_payload": True, "profile": True},
        200,
    ),
    ("post", "/v1/search/batch", "", {"searches": [{"vector": VECTOR, "k": 1}, {"id": 1}]}, 200),
    ("post", "/v1/points/delete", "", {"ids": [ID], "client_id": "openapi", "sequence": 1}, 200),
    ("get", "/v1/points/{id}", ID, None, 404),
    ("put", "/v1/collections/{name}", "openapi", {"dimension": 8, "fields": {"tag": "keyword"}}, 200),
    ("put", "/v1/collections/{name}", "openapi", {"dimension": 8, "metric": "cosine"}, 409),
    ("put", "/v1/collections/{name}/fields/{key}", "openapi", {"type": "geo"}, 200),
    ("put", "/v1/aliases/{alias}", "openapi-alias", {"collection": "openapi"}, 200),
    ("get", "/v1/collections/{name}", "openapi-alias", None, 200),
    ("get", "/v1/collections", "", None, 200),
    ("delete", "/v1/aliases/{alias}", "openapi-alias", None, 200),
    ("delete", "/v1/collections/{name}", "openapi", None, 200),
    ("get", "/v1/cluster", "", None, 200),
    ("get", "/v1/cluster/summary", "", None, 200),
    ("post", "/v1/node/stop-permit", "", None, 200),
    ("get", "/metrics", "", None, 200),
    ("get", "/openapi.json", "", None, 200),
    ("get", "/healthz", "", None, 200),
    ("get", "/readyz", "", None, 200),
    ("get", "/readyz/cluster", "", None, 200),
    ("get", "/", "", None, 200),
    ("get", "/dashboard/{name}", "main.js", None, 200),
]
# Each request for points is repeated on a collection of its own.
COLLECTION_NAME = "openapi-points"
REQUESTS += [
    ("put", "/v1/collections/{name}", COLLECTION_NAME, {"dimension": 8}, 200),
    *[
        (method, template.replace("/v1", "/v1/collections/{name}"), parameter, body, status)
        for method, template, parameter, body, status in REQUESTS
        if template.startswith(("/v1/points", "/v1/search"))
    ],
    ("delete", "/v1/collections/{name}", COLLECTION_NAME, None, 200),
]


@pytest.fixture
def description(cluster: LocalCluster) -> Any:
    return urllib3.request("GET", cluster.get_url() + "/openapi.json").json()


def create_validator(description: Any, content: Any) -> Draft202012Validator:
    schema = content["application/json"]["schema"]
    return Draft202012Validator({**schema, "components": description["components"]})


def test_description_is_valid_and_every_operation_is_tested(description: Any) -> None:
    validate(description)
    operations = {
        (method, path) for path, item in description["paths"].items() for method in item.keys() - {"parameters"}
    }
    assert operations == {request[:2] for request in REQUESTS}


def test_responses_match_description(cluster: LocalCluster, description: Any) -> None:
    for method, template, parameter, body, expected_status in REQUESTS:
        operation = description["paths"][template][method]
        if body is not None:
            create_validator(description, operation["requestBody"]["content"]).validate(body)
        name = COLLECTION_NAME if "{name}/points" in template or "{name}/search" in template else parameter
        url = cluster.get_url() + template.format(id=parameter, name=name, alias=parameter, key="location")
        response = urllib3.request(method, url, json=body, timeout=30, redirect=expected_status != 307)
        assert response.status == expected_status, response.data

        responses = operation["responses"]
        expected = responses.get(str(response.status), responses["default"])
        if "$ref" in expected:
            expected = description["components"]["responses"][expected["$ref"].split("/")[-1]]
        media_type = response.headers["Content-Type"].split(";")[0]
        assert media_type in expected["content"]
        if media_type == "application/json":
            create_validator(description, expected["content"]).validate(json.loads(response.data))


@pytest.mark.parametrize(
    ("field", "bound", "step"),
    [
        ("k", "minimum", -1),
        ("k", "maximum", 1),
        ("timeout_ms", "minimum", -1),
        ("timeout_ms", "maximum", 1),
    ],
)
def test_search_limits_match_description(
    cluster: LocalCluster, description: Any, field: str, bound: str, step: int
) -> None:
    limit = description["components"]["schemas"]["Search"]["properties"][field][bound]
    for value in (limit, limit + step):
        body = {"vector": VECTOR, field: value}
        response = urllib3.request("POST", cluster.get_url() + "/v1/search", json=body, timeout=30)
        assert (response.status == 400) == (value != limit)

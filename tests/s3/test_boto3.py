"""Proves `weir bucket` with an S3 SDK that shares no code with the broker's.

    WEIR_BIN=target/release/weir pytest tests/s3
"""

import base64
import hashlib
import json
import os
import random
import shutil
import socket
import subprocess
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

import boto3
import pytest
from botocore.config import Config
from botocore.exceptions import BotoCoreError, ClientError

BODY = random.Random(1).randbytes(3_000_000)
DIGEST_BYTES = {"CRC32": 4, "CRC32C": 4, "CRC64NVME": 8, "SHA1": 20, "SHA256": 32}


class Bucket:
    """A `weir bucket` process."""

    def __init__(self, directory):
        self.directory = directory
        self.process = None
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            self.address = f"127.0.0.1:{probe.getsockname()[1]}"

    def start(self, *flags, under=()):
        command = ["bucket", "--dir", self.directory, "--listen", self.address, *flags]
        self.process = subprocess.Popen([*under, os.environ["WEIR_BIN"], *command])
        wait_until(self.answers)

    def kill(self):
        self.process.kill()
        self.process.wait()

    def answers(self):
        assert self.process.poll() is None, "weir bucket has exited"
        try:
            return self.stats()
        except OSError:
            return False

    def stats(self):
        with urllib.request.urlopen(f"http://{self.address}/_weir/stats") as answer:
            return json.load(answer)

    def client(self, secret="weir-local"):
        return boto3.client(
            "s3",
            endpoint_url=f"http://{self.address}",
            aws_access_key_id="weir",
            aws_secret_access_key=secret,
            region_name="us-east-1",
            config=Config(s3={"addressing_style": "path"}, retries={"total_max_attempts": 1}),
        )


@pytest.fixture
def bucket(tmp_path):
    bucket = Bucket(tmp_path / "bucket")
    try:
        bucket.start()
        yield bucket
    finally:
        if bucket.process:
            bucket.kill()


@pytest.fixture
def s3(bucket):
    return bucket.client()


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.02)


def refusal(call, **arguments):
    with pytest.raises(ClientError) as raised:
        call(**{"Bucket": "weir", **arguments})
    answer = raised.value.response
    return answer["ResponseMetadata"]["HTTPStatusCode"], answer["Error"]["Code"]


def read(s3, key, **arguments):
    return s3.get_object(Bucket="weir", Key=key, **arguments)["Body"].read()


def test_an_object_reads_back_whole_and_by_range(s3):
    key = "odd names/a+b=c&d%20é"
    tag = s3.put_object(Bucket="weir", Key=key, Body=BODY)["ETag"]
    assert read(s3, key) == BODY
    assert read(s3, key, Range="bytes=5-999999") == BODY[5:1_000_000]
    assert read(s3, key, Range="bytes=-7") == BODY[-7:]
    assert refusal(s3.get_object, Key=key, Range="bytes=3000000-") == (416, "InvalidRange")
    head = s3.head_object(Bucket="weir", Key=key)
    assert (head["ContentLength"], head["ETag"]) == (len(BODY), tag)
    assert s3.list_objects_v2(Bucket="weir")["Contents"][0]["Key"] == key
    s3.delete_object(Bucket="weir", Key=key)
    assert refusal(s3.get_object, Key=key) == (404, "NoSuchKey")


def test_a_create_only_put_never_overwrites(s3):
    s3.put_object(Bucket="weir", Key="a", Body=b"first", IfNoneMatch="*")
    assert refusal(s3.put_object, Key="a", Body=BODY, IfNoneMatch="*") == (412, "PreconditionFailed")
    assert read(s3, "a") == b"first"


@pytest.mark.parametrize("algorithm", DIGEST_BYTES)
def test_a_checksum_in_a_header_is_verified(s3, algorithm):
    wrong = {f"Checksum{algorithm}": base64.b64encode(bytes(DIGEST_BYTES[algorithm])).decode()}
    assert refusal(s3.put_object, Key="a", Body=BODY, **wrong) == (400, "BadDigest")
    assert refusal(s3.get_object, Key="a") == (404, "NoSuchKey")
    answer = s3.put_object(Bucket="weir", Key="a", Body=BODY, ChecksumAlgorithm=algorithm)
    assert f"Checksum{algorithm}" in answer


def test_content_md5_is_verified(s3):
    md5 = base64.b64encode(hashlib.md5(BODY).digest()).decode()
    assert refusal(s3.put_object, Key="a", Body=BODY[1:], ContentMD5=md5) == (400, "BadDigest")
    s3.put_object(Bucket="weir", Key="a", Body=BODY, ContentMD5=md5)


@pytest.mark.parametrize("algorithm", DIGEST_BYTES)
def test_a_checksum_in_a_trailer_is_verified(s3, algorithm):
    def use_a_trailer(params, **_):  # By itself, boto3 does so only over TLS.
        params["context"]["checksum"]["request_algorithm"]["in"] = "trailer"

    def damage_in_transit(request, **_):
        assert "aws-chunked" in str(request.headers["Content-Encoding"])
        wire = bytearray(request.body.read())
        wire[1000] ^= 1
        request.body = iter([bytes(wire)])

    s3.meta.events.register("before-call.s3.PutObject", use_a_trailer)
    s3.put_object(Bucket="weir", Key="a", Body=BODY, ChecksumAlgorithm=algorithm)
    assert read(s3, "a") == BODY
    s3.meta.events.register("before-send.s3.PutObject", damage_in_transit)
    assert refusal(s3.put_object, Key="b", Body=BODY, ChecksumAlgorithm=algorithm) == (400, "BadDigest")
    assert refusal(s3.get_object, Key="b") == (404, "NoSuchKey")


def test_pages_list_every_key_and_a_batch_deletes_them(bucket, s3):
    keys = sorted(f"shard-{i % 3}/{i}" for i in range(25))
    for key in keys:
        s3.put_object(Bucket="weir", Key=key, Body=b"x")
    pages = list(s3.get_paginator("list_objects_v2").paginate(Bucket="weir", MaxKeys=10))
    assert [page["KeyCount"] for page in pages] == [10, 10, 5]
    assert [item["Key"] for page in pages for item in page["Contents"]] == keys
    folders = s3.list_objects_v2(Bucket="weir", Delimiter="/")["CommonPrefixes"]
    assert folders == [{"Prefix": f"shard-{i}/"} for i in range(3)]
    answer = s3.delete_objects(Bucket="weir", Delete={"Objects": [{"Key": key} for key in keys]})
    assert [item["Key"] for item in answer["Deleted"]] == keys
    assert bucket.stats()["objects"] == 0


def test_a_bucket_exists_once_it_is_created(s3):
    assert refusal(s3.put_object, Bucket="other", Key="a") == (404, "NoSuchBucket")
    assert refusal(s3.head_bucket, Bucket="other")[0] == 404
    s3.create_bucket(Bucket="other")
    s3.head_bucket(Bucket="other")
    assert [item["Name"] for item in s3.list_buckets()["Buckets"]] == ["other", "weir"]


def test_a_wrong_secret_is_refused(bucket):
    assert refusal(bucket.client("a guess").list_objects_v2) == (403, "SignatureDoesNotMatch")


@pytest.mark.parametrize("key", ["../../escaped", "a/../../../escaped"])
def test_no_key_leads_out_of_the_bucket(bucket, s3, key):
    assert refusal(s3.put_object, Key=key, Body=b"x") == (400, "InvalidArgument")
    assert not list(bucket.directory.parent.rglob("escaped"))


def test_kill_9_keeps_what_was_acknowledged_and_nothing_half_written(bucket, s3):
    s3.put_object(Bucket="weir", Key="whole", Body=BODY)
    bucket.kill()
    bucket.start("--put-mb-per-s", "0.01")
    staging = bucket.directory / ".staging"
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(bucket.client().put_object, Bucket="weir", Key="half", Body=BODY)
        try:
            wait_until(lambda: any(file.stat().st_size for file in staging.iterdir()))
            assert refusal(bucket.client().get_object, Key="half") == (404, "NoSuchKey")
        finally:
            bucket.kill()
        assert isinstance(upload.exception(), BotoCoreError)
    bucket.start()
    assert read(bucket.client(), "whole") == BODY
    assert bucket.stats()["objects"] == 1
    assert not list(staging.iterdir())


def test_sigterm_is_a_clean_exit(bucket):
    bucket.process.terminate()
    assert bucket.process.wait(timeout=60) == 0


@pytest.mark.skipif(not shutil.which("strace"), reason="this needs strace")
@pytest.mark.parametrize("look", ["get", "list"])
def test_an_object_is_not_shown_before_its_name_is_on_disk(bucket, look):
    bucket.kill()
    folder = bucket.directory / "weir"
    slow_sync = ["-P", folder, "--trace=fsync", "--inject=fsync:delay_enter=1s"]
    bucket.start(under=["strace", "-D", "-f", "-qq", "-o/dev/null", *slow_sync])
    s3, absent_at = bucket.client(), time.monotonic()
    with ThreadPoolExecutor() as pool:
        put = pool.submit(s3.put_object, Bucket="weir", Key="segment", Body=b"commands")
        while (now := time.monotonic()) and not (folder / "segment").exists() and not put.done():
            absent_at = now
            time.sleep(0.01)
        if look == "get":
            assert s3.get_object(Bucket="weir", Key="segment")["Body"].read() == b"commands"
        else:
            assert s3.list_objects_v2(Bucket="weir")["KeyCount"] == 1
        assert time.monotonic() - absent_at >= 1, "it was shown before any sync of its folder had returned"
        put.result()
